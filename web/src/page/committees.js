// Draws the committees of a verified batch.

import { createElement, createParagraph, formatCount } from "./dom.js";

// Ranks after the last signer have no effect on the quorum, so only this many are drawn.
const MAX_UNUSED_RANK_COUNT = 12;
const STATE_DESCRIPTIONS = {
  signed: "signed",
  skipped: "skipped: absent, late or in disagreement",
  unused: "ranked, but not needed",
};

export function renderCommittees({ segments, rosterSize, dishonestCount }) {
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
      `The model runs in ${segments.length} segments. Once the result was fixed, a random draw ` +
        `ranked a committee for each segment from ${formatCount(rosterSize, "volunteer")}. ` +
        "Members repeat the computation and sign what they get. Skipping members can only raise " +
        `the number of signatures required. If at most ${dishonestCount} of the volunteers are dishonest, ` +
        "the chance that they control a committee is below one in a billion billion.",
    ),
    createParagraph("Each box is a volunteer's number, in the order of the draw.", "note"),
    createElement("p", { className: "legend" }, ...legendItems),
    ...segments.map(renderSegment),
  );
}

function renderSegment({ workerIndex, signedRanks, committee }, segmentIndex) {
  const usedRankCount = signedRanks.at(-1) + 1;
  const members = Array.from(
    committee.subarray(0, usedRankCount + MAX_UNUSED_RANK_COUNT),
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
  if (members.length < committee.length) {
    members.push(
      createElement("li", { className: "note" }, `+${committee.length - members.length} more`),
    );
  }
  return createElement(
    "div",
    { className: "segment" },
    createElement(
      "p",
      {},
      createElement("strong", {}, `Segment ${segmentIndex + 1}`),
      ` ${committee.length} ranked, ${signedRanks.length} signed, ` +
        `${usedRankCount - signedRanks.length} skipped. Computed by volunteer ${workerIndex}.`,
    ),
    createElement("ol", {}, ...members),
  );
}
