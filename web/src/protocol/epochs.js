// "Epoch records" in docs/protocol.md.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { isBitSet } from "./committee.js";
import { hashFields } from "./encoding.js";
import { checkStep } from "./errors.js";

const CHECKPOINT_INTERVAL = 256;

export function getCheckpointEpoch(epoch) {
  return epoch - (epoch % CHECKPOINT_INTERVAL);
}

/** Return a map from epoch number to record, with keys in hexadecimal, which sorts as bytes do. */
export function indexEpochRecords(records) {
  const recordsByEpoch = new Map();
  for (const {
    epoch,
    added_keys,
    removed_keys,
    policy,
    added_indices,
    reference_size,
  } of records) {
    checkStep("format", !recordsByEpoch.has(epoch), `epoch ${epoch} has two records`);
    recordsByEpoch.set(epoch, {
      addedKeys: added_keys.map(bytesToHex),
      removedKeys: removed_keys.map(bytesToHex),
      addedIndices: added_indices,
      referenceSize: reference_size,
      policy,
    });
  }
  return recordsByEpoch;
}

/** The result is untrusted until its hashes match a signed header. */
export function rebuildEpoch(recordsByEpoch, epoch) {
  const indicesByKey = new Map();
  let policy = null;
  for (let number = getCheckpointEpoch(epoch); number <= epoch; number++) {
    const record = recordsByEpoch.get(number);
    checkStep("epoch", record !== undefined, `the record of epoch ${number} is missing`, {
      missingEpoch: number,
    });
    for (const key of record.removedKeys) indicesByKey.delete(key);
    record.addedKeys.forEach((key, index) =>
      indicesByKey.set(key, record.addedIndices[index] ?? 0),
    );
    policy = record.policy ?? policy;
  }
  checkStep("epoch", policy !== null, `epoch ${epoch} has no policy`);
  const roster =
    policy.rules_version === 1
      ? buildSortedRoster(indicesByKey)
      : buildIndexedRoster(indicesByKey, recordsByEpoch.get(epoch).referenceSize);
  return { ...roster, policy, policyHash: hashFields("policy", [policy]) };
}

function buildSortedRoster(indicesByKey) {
  const keys = [...indicesByKey.keys()].sort();
  return {
    keysByIndex: new Map(keys.entries()),
    referenceSize: 0,
    rosterRoot: hashFields("roster", [hexToBytes(keys.join(""))]),
  };
}

function buildIndexedRoster(indicesByKey, referenceSize) {
  const entries = Array.from(indicesByKey, ([key, index]) => [index, key]);
  const keysByIndex = new Map(entries.sort(([left], [right]) => left - right));
  checkStep(
    "epoch",
    keysByIndex.size === entries.length && entries.every(([index]) => index < referenceSize),
    `an index has two keys or is not below reference_size=${referenceSize}`,
  );
  const bitmap = new Uint8Array(Math.ceil(referenceSize / 8));
  for (const index of keysByIndex.keys()) bitmap[index >> 3] |= 1 << (index & 7);
  const keys = hexToBytes([...keysByIndex.values()].join(""));
  return {
    keysByIndex,
    referenceSize,
    rosterRoot: hashFields("roster", [keys, bitmap, referenceSize]),
  };
}

/** Return the indices of the eligible set, in ascending order. */
export function listEligibleIndices({ keysByIndex, referenceSize }, excluded) {
  const indices = [...keysByIndex.keys()];
  const remainingCount = indices.filter((index) => !isBitSet(excluded, index)).length;
  let returningCount = Math.ceil(referenceSize / 2) - remainingCount;
  return indices.filter((index) => !isBitSet(excluded, index) || returningCount-- > 0);
}
