// "BLS signatures" in docs/protocol.md.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { BoundedCache } from "./cache.js";

const { G1, G2, fields, pairingBatch, shortSignatures } = bls12_381;
const SIGNATURE_DOMAIN = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

// Decoding a key takes a square root and a subgroup check, and committees share most of their keys.
const keyCache = new BoundedCache(100_000);

function sumKeys(hexKeys) {
  const keys = hexKeys.map((hex) => keyCache.getOrCompute(hex, () => G2.Point.fromHex(hex)));
  const sum = keys.reduce((left, right) => left.add(right));
  if (sum.is0() || keys.some((key) => key.is0())) throw new RangeError("key is at infinity");
  return sum;
}

/** Return whether a list of `{hexKeys, message, signature}` holds. The first may have the sum. */
export function verifyStatements(statements, domain = SIGNATURE_DOMAIN) {
  let keySums, signatures;
  try {
    // Both decoders reject non-canonical encodings and points outside the subgroup.
    keySums = statements.map(({ hexKeys }) => sumKeys(hexKeys));
    signatures = statements.flatMap(({ signature }) =>
      signature ? [G1.Point.fromBytes(signature)] : [],
    );
  } catch {
    return false;
  }
  const pairs = statements.map(({ message }, index) => ({
    g1: shortSignatures.hash(message, domain),
    g2: keySums[index],
  }));
  const signatureSum = signatures.reduce((left, right) => left.add(right));
  // The pairing of the point at infinity is 1, but pairingBatch throws on it.
  if (!signatureSum.is0()) pairs.push({ g1: signatureSum.negate(), g2: G2.Point.BASE });
  return fields.Fp12.eql(pairingBatch(pairs), fields.Fp12.ONE);
}
