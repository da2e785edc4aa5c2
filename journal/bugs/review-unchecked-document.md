# A bundle of other clauses looked verified against a file

- **Found by:** The project's documents admitted it. A model wrote the scripts.
- **Symptom:** A tenant certifies other clauses under a file's name and hash. The browser was green with that
  file in box 3, and `venire verify` printed the file's hash above "Verified".
- **Cause:** The network never sees the file, so only reading it again can tell. The browser compares the hash
  alone.
- **Fix:** The verdicts claim only what was checked. With a matching file in box 3 the page is amber, for a
  genuine bundle too. Without `--document`, the command marks the name as unchecked and prints no hash. Such a
  bundle still passes the steps that need no file, and a rebuilt report still shows the hash that it names: no
  verifier can tell without the file.
- **Still open:** A version 2 bundle that hides "PROHIBITED FROM" verifies with a warning, and is amber.
  Rejecting it would reject 225 of the 510 genuine bundles that 0.2.0 would write for CUAD
  ([redaction](../redaction.md)). A genuine earlier bundle fails `--document`, with a list of the differences, if
  its release read the file differently. Accepting it would let a forger claim an earlier version, and running
  the earlier reader would confirm its wrong readings, such as struck text. Neither has a fix that keeps stored bundles: a verifier
  sees the same bytes from an honest earlier release and from a forger who imitates it, so it can only warn of both or reject both.
- **Tests:** `tests/web/test_browser.py::test_page_states_each_verdict`,
  `tests/review/test_commands.py::test_verify_rejects_other_document`. Expected to fail, in
  `tests/review/test_release_bundles.py`: `test_version_2_bundle_cannot_hide_operative_words`,
  `test_genuine_earlier_bundle_matches_its_file`.
- **Scripts:** `review/k8_substituted_clauses`, in a copy whose set-up uses version 4's tag `review-4`, with its
  check unchanged. `review/k8_version_2_bundles` still fails, for the two open parts.
- **Cost:** No bundle is green in the browser with its original file. A program that reads the `SHA-256` line
  must pass `--document`.
