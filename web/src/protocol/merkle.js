import { equalBytes } from "@noble/curves/utils.js";
import { hashConcatenation } from "./encoding.js";

/** `reaches` of "Merkle trees" in docs/protocol.md. `index` may exceed 32 bits. */
export function reachesRoot(leaf, index, path, root) {
  let node = leaf;
  for (const sibling of path) {
    node = hashConcatenation("node", index % 2 === 1 ? [sibling, node] : [node, sibling]);
    index = Math.floor(index / 2);
  }
  return index === 0 && equalBytes(node, root);
}
