# A contract with a long file name could not be reviewed

**Found by** an independent tester, a model, as a lead.

**Symptom.** A name of 230 bytes or more failed with "File name too long". From 227 bytes, the review of an edited file failed.

**Cause.** The outputs append up to 29 bytes to the contract's name, and a file name has at most 255.

**Fix.** Above 226 bytes, a hash of the name replaces its end in the outputs' names. The bundle and the report keep the whole name.

**Test.** `test_long_file_names_get_distinct_outputs_that_can_be_archived` in `tests/review/test_certification.py`.

**Cost.** A file whose name has 227 to 229 bytes is reviewed once more, under the shorter name.
