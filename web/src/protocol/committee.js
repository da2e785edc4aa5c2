// "Committees" in docs/protocol.md.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, createView } from "@noble/hashes/utils.js";
import { encodeWords } from "./encoding.js";

export const MAX_COMMITTEE_SIZE = 512;

function* generateWords(seed) {
  for (let counter = 0; ; counter++) {
    const block = createView(sha256(concatBytes(seed, encodeWords([counter]))));
    for (let offset = 0; offset < block.byteLength; offset += 4) yield block.getUint32(offset);
  }
}

/** Return the committee's roster indices by rank. */
export function computeCommittee(seed, eligibleIndices) {
  const words = generateWords(seed);
  const swappedIndices = new Map();
  const committee = new Uint32Array(Math.min(eligibleIndices.length, MAX_COMMITTEE_SIZE));
  for (let rank = 0; rank < committee.length; rank++) {
    const remainingCount = eligibleIndices.length - rank;
    let word;
    do word = words.next().value;
    while (word >= 2 ** 32 - (2 ** 32 % remainingCount));
    const swapRank = rank + (word % remainingCount);
    committee[rank] = eligibleIndices[swappedIndices.get(swapRank) ?? swapRank];
    swappedIndices.set(swapRank, swappedIndices.get(rank) ?? rank);
  }
  return committee;
}

/** Return the set ranks of `bitmap` in ascending order. */
export function decodeBitmap(bitmap) {
  const ranks = Array.from({ length: 8 * bitmap.length }, (_, rank) => rank);
  return ranks.filter((rank) => isBitSet(bitmap, rank));
}

export function isBitSet(bitmap, index) {
  return (bitmap[index >> 3] & (1 << (index & 7))) !== 0;
}
