# An en space changed the shipped model's answer

**Found by** a model's independent test of review, the third check of `review/model_run_input_lines`.

**Symptom.** A governing-law clause with en spaces between its words got no category, although the manual said
that the style of white space makes no difference.

**Cause.** The features treated only ASCII white space and two no-break spaces as separators.

**Fix.** The features are part of what a model ID certifies, so they cannot change under an ID: nodes of two releases would
disagree, and stored answers could not be recomputed. Arithmetic version 2 separates words at all of Unicode's white space. The
shipped file has the same weights under that version, and so a new ID. Nodes derive the earlier model from it and share the packed
weights, so an existing network needs no download and no more memory.

A model's test of this fix, `model_run_differs_from_upgraded_network`, found that no command could run or install the earlier
model any more. `model run --model` and `admin model install` now take its ID. That script still exits with 1, because it passes
none: without a network, the command cannot know which model is meant.

**Tests.** `tests/model/test_white_space.py`. It compares the earlier model's outputs with a digest from release 0.3.0.

**Script.** `review/model_run_input_lines`.

**Cost.** An existing network keeps the earlier model, and the fault, until its operator adds the new one. Nodes of 0.3.0 cannot run
that, nor any model that 0.4.0 trains, so they cannot join a network that 0.4.0 creates (`release_node_never_joins_new_network`).
