// "Quorum" in docs/protocol.md.

import { MAX_COMMITTEE_SIZE } from "./committee.js";

const SECURITY_BITS = 60n;

/** Return `C(setSize, 0)` to `C(setSize, maxSubsetSize)`. */
function computeBinomials(setSize, maxSubsetSize) {
  const binomials = [1n];
  for (let size = 0; size < maxSubsetSize; size++) {
    binomials.push((binomials[size] * BigInt(setSize - size)) / BigInt(size + 1));
  }
  return binomials;
}

export function isQuorum({ signerCount, skippedCount, rosterSize, dishonestCount }) {
  const rankCount = signerCount + skippedCount;
  if (rankCount > Math.min(rosterSize, MAX_COMMITTEE_SIZE) || dishonestCount >= rosterSize) {
    return false;
  }
  const dishonestBinomials = computeBinomials(dishonestCount, rankCount);
  const honestBinomials = computeBinomials(rosterSize - dishonestCount, rankCount);
  let captureCount = 0n;
  for (let count = signerCount; count <= rankCount; count++) {
    captureCount += dishonestBinomials[count] * honestBinomials[rankCount - count];
  }
  const weight = BigInt((skippedCount + 1) * (skippedCount + 2));
  return (captureCount * weight) << SECURITY_BITS <= computeBinomials(rosterSize, rankCount).at(-1);
}
