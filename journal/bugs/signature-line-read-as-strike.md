# A short signature line read as a strike

- **Found by:** a model's test of the rules for strikes.
- **Symptom:** A name that was typed across a line of about its length was left out as struck text.
- **Cause:** A line could overhang its text by four heights.
- **Fix:** A line that is painted before its text may overhang by one height only. Word processors
  paint a strike after the text, or flush with it.
- **Test:** `test_only_legible_text_is_read[signature line]` in `tests/review/test_pdf_files.py`.
- **Cost:** A signature line that ends flush with the name still reads as a strike, with a notice
  (`tests/review/test_ambiguous_content.py::test_name_across_a_signature_line_of_its_width_is_read`, expected to fail).
