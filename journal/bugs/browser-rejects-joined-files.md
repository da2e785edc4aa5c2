# The browser rejected joined files of genuine replies

**Found by** an independent tester, a model, with `browser_rejects_mixed_replies`.

**Symptom.** The page was red for an indented reply on the line of a compact one. It could not read concatenated arrays, or
joined files that each have a byte order mark. `venire verify` accepts all three.

**Cause.** The reader cut at lines before it saw the indented object's start, and knew no other boundary than that between two objects.

**Fix.** A line's record ends where an indented object starts. One scan, which skips strings, first splits at arrays and byte order marks.

**Tests.** `test_concatenated_files_of_any_layout_are_verified` and `test_file_boundaries_inside_a_string_do_not_split_a_reply`
in `tests/web/test_agreement.py`.

**Cost.** One more linear scan of the file.

**Remainder.** An empty array among other records failed as a reply (`browser_rejects_empty_array`), and so did a nested one. Both readers
now take the elements of arrays at any depth (`test_empty_and_nested_arrays_give_the_replies_of_the_python_reader`).
