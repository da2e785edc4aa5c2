// Draws the committees of a verified batch.

import { isQuorum } from "../protocol/quorum.js";
import { createElement, createParagraph, formatCount } from "./dom.js";

// Ranks after the last signer have no effect on the quorum, so only this many are drawn.
const MAX_UNUSED_RANK_COUNT = 12;
const STATE_DESCRIPTIONS = {
  signed: "signed",
  skipped: "skipped: absent, late or in disagreement",
  unused: "ranked, but not needed",
};

export function renderCommittees({ committees, span, rosterSize, eligibleCount, dishonestCount }) {
  const legendItems = Object.entries(STATE_DESCRIPTIONS).map(([state, description]) =>
    createElement(
      "span",
      {},
      createElement("span", { className: `member ${state}` }, "n"),
      description,
    ),
  );
  return createElement(
    "section",
    { className: "committees" },
    createElement("h3", {}, "Who checked this result"),
    createParagraph(
      `The model runs in ${committees.length * span} segments. Once the result was fixed, a random draw ` +
        `ranked ${formatCount(committees.length, "committee")} for ${formatCount(span, "segment")} each, ` +
        `from ${formatCount(eligibleCount, "eligible volunteer")} of ${rosterSize.toLocaleString("en")}. ` +
        "Members repeat the computation and sign what they get. Skipping boxes can only raise " +
        `the number of signatures required. If at most ${dishonestCount} of the volunteers are dishonest, ` +
        "the chance that they control a committee is below one in a billion billion.",
    ),
    createParagraph("Each box is a volunteer's number, in the order of the draw.", "note"),
    createElement("p", { className: "legend" }, ...legendItems),
    ...committees.map((committee, index) =>
      renderCommittee(committee, index, { rosterSize: eligibleCount, dishonestCount }),
    ),
  );
}

/** Return the fewest signers that are a quorum with `skippedCount` skips. `signerCount` are one. */
function countRequiredSigners(signerCount, skippedCount, pool) {
  while (isQuorum({ signerCount: signerCount - 1, skippedCount, ...pool })) signerCount--;
  return signerCount;
}

function renderCommittee({ workerIndices, signedRanks, members }, committeeIndex, pool) {
  const span = workerIndices.length;
  const start = committeeIndex * span;
  const usedRankCount = signedRanks.at(-1) + 1;
  const skippedCount = usedRankCount - signedRanks.length;
  const requiredCount = countRequiredSigners(signedRanks.length, skippedCount, pool);
  const boxes = Array.from(
    members.subarray(0, usedRankCount + MAX_UNUSED_RANK_COUNT),
    (rosterIndex, rank) => {
      const unsignedState = rank < usedRankCount ? "skipped" : "unused";
      const state = signedRanks.includes(rank) ? "signed" : unsignedState;
      const title = `Rank ${rank + 1}: volunteer ${rosterIndex}, ${STATE_DESCRIPTIONS[state]}`;
      return createElement(
        "li",
        { className: `member ${state}`, title, ariaLabel: title },
        rosterIndex,
      );
    },
  );
  if (boxes.length < members.length) {
    boxes.push(
      createElement("li", { className: "note" }, `+${members.length - boxes.length} more`),
    );
  }
  return createElement(
    "div",
    { className: "segment" },
    createElement(
      "p",
      {},
      createElement(
        "strong",
        {},
        span === 1 ? `Segment ${start + 1}` : `Segments ${start + 1} to ${start + span}`,
      ),
      ` ${members.length} ranked, ${signedRanks.length} signed (${requiredCount} required), ` +
        `${skippedCount} skipped. ` +
        `Computed by ${span === 1 ? "volunteer" : "volunteers"} ${workerIndices.join(", ")}.`,
    ),
    createElement("ol", {}, ...boxes),
  );
}
