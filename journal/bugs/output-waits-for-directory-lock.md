# `infer --file` and `review` hung while another program locked their output's directory

**Found by** an independent tester, a model, with `file_job_hangs_under_directory_lock`.

**Symptom.** `flock DIR venire infer --file in.jsonl --output DIR/out.jsonl` waited forever, without a message.

**Cause.** The [fix for overlapping jobs](foreign-output-overwritten.md) locked the directory, which is not the command's own.

**Fix.** Both commands lock a file of their own beside the output, and delete it afterward.

**Tests.** `test_lock_on_the_output_directory_does_not_block_a_job` in `tests/client/test_file_job.py`, and
`test_output_lock_has_one_holder_although_its_file_is_deleted` in `tests/test_files.py`.

**Cost.** A command that is killed during a write leaves an empty `.venire-*.lock` file, which the next write of that output deletes.
