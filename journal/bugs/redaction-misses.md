# Redaction sent ranges, table values and hyphenated names

- **Found by:** The project's documents admitted misses. A model that did not write the code found these kinds
  in an independent test, and a model noticed the last three while changing the patterns.
- **Symptom:** Volunteers received the 7 of "7-9%", a price in a row with a full stop, the month in a birth
  date column, "Over-look" despite `--redact-name Overlook`, a telephone number written as 252.227-7014, and
  domains such as `zorblatt.io`. "DFARS", "NIST" and "RCW" became `[NAME]`.
- **Cause:** The patterns needed a unit beside each number. A row is split into clauses at a sentence's end,
  and each part counted its columns from zero. Names were matched as whole words. Every number of the DFARS's
  form was exempt, whatever its context.
- **Fix:** Both ends of a range are candidates. The column carries over to the rest of a row. A hyphen may
  stand inside a name's word; the file fails if a part of a given name is an ordinary word, which verifiers
  protect. The DFARS's form is exempt only near a citation. More domain endings count, and the three
  abbreviations are public terms. The verifiers' rules did not change. Without the recognizer, the three
  sample contracts give the same texts as before. On the 75 evaluation contracts, which no rule was tuned on,
  99.3% of party names' occurrences are removed and recall is 48.4%, as in 0.3.0.
- **Still open:** The recognizer misses some names: one remained in 18 of 75 contracts. A protected word, such
  as "May" or "Save", stays in a name unless a number or a legal form follows, because a rule that always allowed its
  removal would let a submitter remove the verb.
  `tests/review/test_ambiguous_content.py::test_party_name_that_is_an_ordinary_word_is_replaced` shows both, and is expected to fail.
- **Tests:** `tests/review/test_redaction.py`: `test_confidential_value_is_replaced`,
  `test_terms_of_a_contract_stay`, `test_price_keeps_its_column_if_a_sentence_ends_in_its_row`,
  `test_month_in_a_birth_column_is_replaced`, `test_hyphenated_name_is_not_sent`,
  `test_domain_is_replaced_if_the_recognizer_misses_it`. `test_party_name_is_replaced_whole` covers "Save".
- **Scripts:** `review/redaction_misses_amounts`, `review/redaction_misses_table_values`,
  `review/redact_name_hyphenated`.
- **Cost:** A finished review is sent again if its redaction changes. A file with a hyphenated given name can
  fail.
