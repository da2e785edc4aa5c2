// "Omissions and guesses" in docs/bundle.md.

import reasons from "../../../src/venire/review/reasons.json" with { type: "json" };
import { parseUint } from "./fields.js";
import { createArrayParser, createEnumParser, createRecordParser, parseString } from "./parsers.js";

export const REASONS = reasons;

const parseOmission = createRecordParser({
  reason: createEnumParser(...Object.keys(reasons.omissions)),
  page: parseUint,
  clause_index: parseUint,
  text: parseString,
});

const parseGuess = createRecordParser({
  reason: createEnumParser(...Object.keys(reasons.guesses)),
  page: parseUint,
  clause_index: parseUint,
});

export const parseReading = createRecordParser({
  omissions: createArrayParser(parseOmission),
  guesses: createArrayParser(parseGuess),
});
