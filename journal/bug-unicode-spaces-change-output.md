# Open: an en space changes the shipped model's answer

**Found by** a model's independent test of review, the third check of `review/model_run_input_lines`.

**Symptom.** A governing-law clause with en spaces between its words got no category, although the manual said
that the style of white space makes no difference.

**Cause.** The features treat only ASCII white space and two no-break spaces as separators.

**Why it is open.** The features are part of what a model ID certifies. If they changed, nodes of two releases
would disagree, and stored answers could not be recomputed. A fix needs a new architecture version and model.
The manual now lists the separators.

**Test.** `tests/model/test_white_space.py::test_en_space_separates_words`, expected to fail.

**Cost.** None.
