# Files whose name starts with a dot were left out silently

- **Found by:** A model that did not write the code, in an independent test of contract review.
- **Symptom:** ".NET Development Agreement.txt" was neither reviewed nor listed, and the command exited with
  0.
- **Cause:** The directory walk filtered every name with a leading dot.
- **Fix:** Such files are reviewed, except the `._` metadata of macOS, which is listed as skipped. Such a
  directory is listed as skipped and not entered, because the texts in `.git` or `.Trash` would otherwise go
  to volunteers.
- **Tests:** `tests/review/test_discovery.py::test_name_with_leading_dot_is_selected_or_listed`.
- **Scripts:** `review/directory_dot_names`.
- **Cost:** More `SKIPPED` lines, such as for `.DS_Store`.
