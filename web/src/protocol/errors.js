/** Invalid input. `step` is the name of the failed step in docs/protocol.md or docs/bundle.md. */
export class VerificationError extends Error {
  constructor(step, message, { cause, clauseIndex, missingEpoch } = {}) {
    super(message, { cause });
    this.step = step;
    this.clauseIndex = clauseIndex;
    this.missingEpoch = missingEpoch;
  }
}

export function checkStep(step, isSatisfied, message, options) {
  if (!isSatisfied) throw new VerificationError(step, message, options);
}
