// "Epoch records" in docs/protocol.md.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { hashFields } from "./encoding.js";
import { checkStep } from "./errors.js";

const CHECKPOINT_INTERVAL = 256;

export function getCheckpointEpoch(epoch) {
  return epoch - (epoch % CHECKPOINT_INTERVAL);
}

/** Return a map from epoch number to record, with keys in hexadecimal, which sorts as bytes do. */
export function indexEpochRecords(records) {
  const recordsByEpoch = new Map();
  for (const { epoch, added_keys, removed_keys, policy } of records) {
    checkStep("format", !recordsByEpoch.has(epoch), `epoch ${epoch} has two records`);
    recordsByEpoch.set(epoch, {
      addedKeys: added_keys.map(bytesToHex),
      removedKeys: removed_keys.map(bytesToHex),
      policy,
    });
  }
  return recordsByEpoch;
}

/** The result is untrusted until its hashes match a signed header. */
export function rebuildEpoch(recordsByEpoch, epoch) {
  const keys = new Set();
  let policy = null;
  for (let number = getCheckpointEpoch(epoch); number <= epoch; number++) {
    const record = recordsByEpoch.get(number);
    checkStep("epoch", record !== undefined, `the record of epoch ${number} is missing`);
    for (const key of record.removedKeys) keys.delete(key);
    for (const key of record.addedKeys) keys.add(key);
    policy = record.policy ?? policy;
  }
  checkStep("epoch", policy !== null, `epoch ${epoch} has no policy`);
  const roster = [...keys].sort();
  return {
    roster,
    rosterRoot: hashFields("roster", [hexToBytes(roster.join(""))]),
    policy,
    policyHash: hashFields("policy", [policy]),
  };
}
