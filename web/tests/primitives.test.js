// Vectors and edge cases that no reply reaches. tests/web/test_agreement.py runs this file.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { verifyStatements } from "../src/protocol/bls.js";
import { encodeValue } from "../src/protocol/encoding.js";
import { isQuorum } from "../src/protocol/quorum.js";

function readVectors(name) {
  const text = readFileSync(new URL(`../../tests/vectors/${name}`, import.meta.url), "utf8");
  return text
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
}

test("isQuorum has the reference thresholds", () => {
  for (const vector of readVectors("quorum.jsonl")) {
    const roster = { rosterSize: vector.roster_size, dishonestCount: vector.dishonest_count };
    vector.quorum_by_skipped.forEach((signerCount, skippedCount) => {
      assert(isQuorum({ ...roster, skippedCount, signerCount }));
      assert(!isQuorum({ ...roster, skippedCount, signerCount: signerCount - 1 }));
    });
  }
});

test("a roster without an honest member has no quorum", () => {
  for (const dishonestCount of [10, 11, 2 ** 53 - 1]) {
    assert(!isQuorum({ rosterSize: 10, dishonestCount, signerCount: 9, skippedCount: 1 }));
  }
});

test("a drand beacon verifies only for its round", () => {
  for (const { public_key, signature, round, dst } of readVectors("drand.jsonl")) {
    const statement = { hexKeys: [public_key], signature: hexToBytes(signature) };
    assert(verifyStatements([{ ...statement, message: sha256(encodeValue(round)) }], dst));
    assert(!verifyStatements([{ ...statement, message: sha256(encodeValue(round + 1)) }], dst));
  }
});

test("a key or a sum of keys at infinity is rejected", () => {
  const { BASE } = bls12_381.G2.Point;
  const statement = { message: new Uint8Array(32), signature: hexToBytes("c0".padEnd(96, "0")) };
  for (const hexKeys of [["c0".padEnd(192, "0")], [BASE.toHex(), BASE.negate().toHex()]]) {
    assert(!verifyStatements([{ ...statement, hexKeys }]));
  }
});
