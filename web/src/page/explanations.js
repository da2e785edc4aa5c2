// What each failed step means to a reader who does not know the protocol.

import { getCheckpointEpoch } from "../protocol/epochs.js";

export const WRONG_FILE_EXPLANATIONS = {
  genesis: "The file in box 2 is a genesis file, which belongs in box 1.",
  epochs: "The file in box 2 is an epoch file, which belongs in box 4.",
  unknown:
    "The file in box 2 is neither a bundle nor an answer. An HTML report and a CSV hold no evidence.",
};

export function explainMissingEpoch(epoch) {
  return (
    `The check needs the list of volunteers for epoch ${epoch}, which box 4 lacks. Add the files ` +
    `from the epochs directory of the exported log, including the one numbered ${getCheckpointEpoch(epoch)}. ` +
    "An export that is older than the answer is not enough: run venire export again, or ask the operator."
  );
}

export const INPUT_EXPLANATIONS = {
  genesis:
    "The file in box 1 is not a readable genesis file. Ask the network's operator for genesis.json.",
  evidence:
    "The file in box 2 is not a readable evidence bundle or answer. A bundle's name ends in .bundle.json; the HTML report and the CSV hold no evidence.",
  epochs:
    "A file in box 4 is not a readable epoch file. Choose only the files in the epochs directory of the exported log.",
  document: "The file in box 3 could not be read.",
};

export const REPLY_EXPLANATIONS = {
  format: "This is not a well-formed answer. It is damaged, edited, or another type of file.",
  certificate:
    "There is no certificate, so nothing is proved. The request may still have been pending when it was saved.",
  header:
    "The network in your genesis file did not sign this certificate. It comes from another network, or it was altered or forged.",
  status: "The stated outcome, answered or refused, contradicts the certificate.",
  commitment:
    "The certificate does not show that the result was fixed before its checkers were drawn.",
  epoch:
    "The list of volunteers for this certificate is missing, or differs from the one that the network signed. The epoch records are incomplete, altered or from another network.",
  model: "The result names a model that the network had not approved at the time.",
  quorum:
    "Too few of the drawn volunteers signed one segment of the computation, or the certificate names a volunteer who was not on the list.",
  workers: "The signatures of the volunteers said to have computed the result are not genuine.",
  votes: "The signatures of the volunteers said to have checked the result are not genuine.",
  order:
    "The result was recorded no later than its checkers were drawn, so they cannot have checked it.",
  input: "The text, the request ID or the account is not the one that was certified.",
  output: "The model's scores are not the ones that were certified.",
  label:
    "The stated category is not the one that the model chose, or another stated value, such as the confidence, is not the model's.",
  outcome: "The network did not record this as the outcome of this request and text.",
};

export const BUNDLE_EXPLANATIONS = {
  format:
    "This is not a well-formed evidence bundle. It is damaged, edited, or from a later release.",
  binding:
    "The bundle was changed after the review: a clause was edited, added, removed or moved, or the details of the document were changed.",
  redaction:
    "The certified text is not this clause with only names, contact details and numbers replaced, so the result may be for a text with another meaning.",
  question:
    "An answer is for another question or another text than the review states, so a passage may have been hidden or replaced.",
  status: "A clause has no certified answer, so the review is incomplete.",
  reply: "The bundle mixes answers that were given to different accounts.",
  model:
    "A clause was answered by another model than the review's, so a finding may have been replaced.",
};
