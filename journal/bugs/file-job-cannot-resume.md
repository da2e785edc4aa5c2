# `infer --file` could not resume after many refusals or an erasure

**Found by** models' independent tests of the clients, `clients/file_job_rejects_own_output` and
`file_job_stuck_after_erasure`.

**Symptom.** After 12 refused runs the job rejected its own output. After the retention period, an interrupted
job got 410 on every run.

**Cause.** Each run lengthened the IDs until they were hashed, and a hash does not identify its record.
Generated IDs were replaced only after a refusal.

**Fix.** An ID above 200 bytes, or a generated one that is erased, is replaced by the record's ID, `~` and a
tag of 16 digits. An erased ID that the user chose remains an error. Two leads from reading were fixed too: a
resumed job pins the model ID of its stored answers, and the output is written through a symbolic link.

**Test.** `tests/client/test_file_job.py`.

**Cost.** An output file that an earlier release already rejected is still rejected. A job whose model has
been retired needs a new output file.
