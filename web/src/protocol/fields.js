// Parsers of the field types that several records use.

import { createBytesParser, createIntegerParser } from "./parsers.js";

export const MAX_REFERENCE_SIZE = 2 ** 24;

export const parseHash = createBytesParser(32);
export const parseKey = createBytesParser(96);
export const parseUint = createIntegerParser(0, Number.MAX_SAFE_INTEGER);
