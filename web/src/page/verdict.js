// States what a report proves, and what it does not.

import { assignCategories, isRedacted, listOtherModelRows } from "../findings.js";
import { createDefinitionList, createElement, createParagraph, formatCount } from "./dom.js";
import {
  BUNDLE_EXPLANATIONS,
  INPUT_EXPLANATIONS,
  REPLY_EXPLANATIONS,
  WRONG_FILE_EXPLANATIONS,
  explainMissingEpoch,
} from "./explanations.js";
import { REDACTED_FILTER, RowList } from "./list.js";
import { renderOmissions } from "./omissions.js";
import { renderQuestions } from "./questions.js";
import { formatModel, renderTechnicalCause } from "./rows.js";
import { renderFindings } from "./summary.js";

const COMMON_LIMITATIONS = [
  "That a result is legally accurate. A certificate proves only that the model gave it.",
  "That the genesis file is the right one. A forger can run a network too, so get that file " +
    "from the operator, or confirm the network ID with them.",
  "That the network was run honestly. The proof assumes that at most a fifth of the volunteers, " +
    "and a minority of the operator's signing servers, were dishonest.",
];

const RENDERERS = {
  unreadable: renderUnreadableInput,
  invalidBundle: renderInvalidBundle,
  bundle: renderBundle,
  wrongFile: renderWrongFile,
  answers: renderAnswers,
};

export function renderReport(report, expectedModel) {
  const otherRows = listOtherModelRows(report.rows ?? [], expectedModel);
  if (otherRows.length === 0) return RENDERERS[report.type](report);
  return [
    renderVerdict(
      "invalid",
      "Not verified: another model gave these results",
      createParagraph(
        `You expect the model “${expectedModel.trim()}”, but ${formatCount(otherRows.length, "result")} came from:`,
      ),
      createDefinitionList({ Model: describeBatches(otherRows).Model }),
    ),
  ];
}

function describeBatches(rows) {
  const batches = [...new Set(rows.map(({ batch }) => batch))].filter(Boolean);
  if (batches.length === 0) return {};
  const formatRange = (name) => {
    const values = batches.map((batch) => batch[name]);
    const limits = new Set([Math.min(...values), Math.max(...values)]);
    return Array.from(limits, (limit) => limit.toLocaleString("en")).join(" to ");
  };
  return {
    Model: [...new Set(batches.map(formatModel))].join(", "),
    "Eligible volunteers": `${formatRange("eligibleCount")} of ${formatRange("rosterSize")}`,
    "Segments per committee": formatRange("span"),
  };
}

export function renderVerdict(state, heading, ...children) {
  return createElement(
    "section",
    { className: `verdict ${state}`, role: "alert" },
    createElement("h2", {}, heading),
    ...children,
  );
}

function renderLimitations(limitations) {
  return createElement(
    "section",
    {},
    createElement("h3", {}, "What this does not prove"),
    createElement("ul", {}, ...limitations.map((text) => createElement("li", {}, text))),
  );
}

function renderUnreadableInput({ inputName, failure }) {
  return [
    renderVerdict(
      "incomplete",
      "Not verified: a file cannot be read",
      createParagraph(INPUT_EXPLANATIONS[inputName]),
      renderTechnicalCause(failure),
    ),
  ];
}

function renderWrongFile({ otherFileType }) {
  return [
    renderVerdict(
      "incomplete",
      "Not verified yet: box 2 holds no evidence",
      createParagraph(
        `${WRONG_FILE_EXPLANATIONS[otherFileType]} Put a review's bundle (.bundle.json) or saved answers in box 2.`,
      ),
    ),
  ];
}

function renderInvalidBundle({ failure }) {
  const { step, replyStep, clauseIndex } = failure;
  const location =
    clauseIndex === undefined ? "" : `The check stopped at clause ${clauseIndex + 1}. `;
  const explanation = replyStep ? REPLY_EXPLANATIONS[replyStep] : BUNDLE_EXPLANATIONS[step];
  return [
    renderVerdict(
      "invalid",
      "Not verified: do not rely on this bundle",
      createParagraph(location + explanation),
      renderTechnicalCause(failure),
    ),
  ];
}

function renderRedactionNotice(rows, list) {
  const count = rows.filter(isRedacted).length;
  const notice = createElement(
    "p",
    {},
    `In ${formatCount(count, "clause")}, the model saw a redacted text: names, contact details or numbers were replaced. `,
    list.createLink("List the redacted clauses", { filter: REDACTED_FILTER }),
  );
  return count > 0 ? [notice] : [];
}

function renderBundleVerdict({ rows, documentName, hasDocument, failure }) {
  if (failure) {
    return renderVerdict(
      "invalid",
      "Not verified: box 3 does not hold the reviewed document",
      createElement(
        "p",
        {},
        "The bundle is intact, but the findings below are not for the file in box 3. Choose the original “",
        createElement("bdi", {}, documentName),
        "” there, or press Remove in that box. If the file has that name, it has changed since " +
          "the review: any difference counts, even saving the same wording again.",
      ),
      renderTechnicalCause(failure),
    );
  }
  const doubtfulCount = rows.filter((row) => row.isDoubtful).length;
  if (doubtfulCount > 0) {
    return renderVerdict(
      "incomplete",
      `Not proven: the model may not have seen the meaning of ${formatCount(doubtfulCount, "clause")}`,
      createParagraph(
        "Do not accept this review. Its certificates are genuine, but for texts that lack words of the clauses marked “not proven”.",
      ),
    );
  }
  // A review of other clauses can name this file and its fingerprint.
  return renderVerdict(
    hasDocument ? "incomplete" : "valid",
    hasDocument
      ? "Verified only in part: the clauses were not compared with the file in box 3"
      : `Verified: the review of ${formatCount(rows.length, "clause")} is unaltered`,
    createParagraph(
      "The account below submitted exactly these clauses, in this order, and the network's " +
        "model gave these results. None has been edited, added, removed or moved since.",
    ),
    createParagraph(
      hasDocument
        ? "The file in box 3 has the fingerprint that the review names. This page did not compare the clauses with its wording, " +
            "and a submitter can name a file and submit other clauses. Compare them yourself, or run venire verify --document."
        : "No original document was given. The document's name and fingerprint below are only the submitter's claim.",
    ),
  );
}

function renderBundle(report) {
  const { rows, omissions, warnings, reviewId, documentName, documentHash, networkId } = report;
  const list = new RowList("Clauses");
  const verdict = renderBundleVerdict(report);
  verdict.append(
    ...renderRedactionNotice(rows, list),
    ...warnings.map((text) =>
      createElement(
        "p",
        { className: "warning" },
        createElement("strong", {}, "Read the original."),
        ` ${text}`,
      ),
    ),
  );
  return [
    verdict,
    createDefinitionList({
      Document: documentName,
      "Fingerprint (SHA-256)": documentHash,
      "Review ID": reviewId,
      "Account (tenant)": rows[0].tenantId,
      ...describeBatches(rows),
      "Network ID": networkId,
    }),
    renderLimitations([
      ...COMMON_LIMITATIONS,
      "That the clauses are the document's wording: the submitter chose them, and the network " +
        "never saw the file. Read them below, or have them compared by venire verify --document.",
      "That an HTML report or CSV sent with the bundle is unedited. Compare its review ID, " +
        "summary and clauses with this page.",
    ]),
    ...(report.questions ? [renderQuestions(report.questions, list)] : []),
    ...renderFindings(rows, list),
    renderOmissions(omissions, list),
  ];
}

function renderAnswers({ rows, networkId, hasDocument }) {
  const validRows = rows.filter((row) => !row.failure);
  const [invalidRows, uncheckedRows, pendingRows] = ["invalid", "unchecked", "pending"].map(
    (status) => rows.filter((row) => row.status === status),
  );
  const formatShare = ({ length }) =>
    `${length} of ${formatCount(rows.length, "reply", "replies")}`;
  let verdict;
  if (invalidRows.length > 0) {
    verdict = renderVerdict(
      "invalid",
      `Not verified: ${formatShare(invalidRows)} failed`,
      createParagraph(
        "Do not rely on a reply marked “not verified”. These are listed first, each with its cause.",
      ),
    );
  } else if (uncheckedRows.length > 0) {
    verdict = renderVerdict(
      "incomplete",
      "Not verified yet: add the epoch files",
      createParagraph(
        `${formatShare(uncheckedRows)} could not be checked. ${explainMissingEpoch(uncheckedRows[0].failure.missingEpoch)}`,
      ),
    );
  } else if (pendingRows.length > 0) {
    verdict = renderVerdict(
      "incomplete",
      `Not verified yet: ${formatShare(pendingRows)} still pending`,
      createParagraph(
        "A reply that was saved before its outcome has no certificate. Fetch it again.",
      ),
    );
  } else {
    verdict = renderValidAnswersVerdict(rows);
  }
  if (hasDocument)
    verdict.append(
      createParagraph("The file in box 3 was not checked: only a bundle names a document."),
    );
  const list = new RowList("Replies");
  list.setFindings(
    assignCategories([...invalidRows, ...uncheckedRows, ...pendingRows, ...validRows], null),
  );
  return [
    verdict,
    createDefinitionList({ ...describeBatches(rows), "Network ID": networkId }),
    ...(validRows.length > 0 ? [renderLimitations(COMMON_LIMITATIONS)] : []),
    list.element,
  ];
}

function renderValidAnswersVerdict(rows) {
  const outcomes = [
    {
      status: "certified",
      noun: "certified answer",
      meaning:
        "A certified answer means that the network's model gave this result for exactly this text, and that randomly drawn volunteers confirmed it.",
    },
    {
      status: "refused",
      noun: "refusal",
      meaning: "A refusal means that the network received the request and gave no answer to it.",
    },
  ]
    .map((outcome) => ({
      ...outcome,
      count: rows.filter((row) => row.status === outcome.status).length,
    }))
    .filter(({ count }) => count > 0);
  const counts = outcomes.map(({ count, noun }) => formatCount(count, noun)).join(" and ");
  return renderVerdict(
    "valid",
    `Verified: ${counts}`,
    ...outcomes.map(({ meaning }) => createParagraph(meaning)),
  );
}
