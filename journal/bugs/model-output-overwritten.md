# `model train` replaced a file that appeared while it trained

**Found by** an independent test of reviews and models, which a model ran. Script: `review/train_overwrites_file`.

**Symptom.** Two trainings with one `--output` both printed a model ID, and the first model was gone.

**Cause.** The path was tested only before the training. `model import` had the same gap.

**Fix.** Both commands create the file exclusively just before they save the model, so only one of them succeeds.

**Test.** `tests/model/test_cli.py::test_file_that_appears_during_training_is_kept`.

**Cost.** A power cut while a model is being saved can leave an empty file, which the next run asks to delete.
