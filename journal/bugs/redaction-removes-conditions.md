# Redaction removed conditions and periods

- **Found by:** an independent test of contract review, which a model ran:
  `review/redaction_removes_conditions`.
- **Symptom:** "(b) Absent Quillon Ltd consent" was certified as "(b) [NAME] consent", and "3 full
  months" as "[AMOUNT] full months". The bundle verified.
- **Cause:** Only the first word of a clause was suspected of being prose, so a word after an
  enumerator joined the name. The rules knew few conditions, and four adjectives before a unit of
  time.
- **Fix:** Bundle version 4 protects the class `condition_word`, and a number before a unit of time
  with up to two words between. The finder treats the word after an enumerator as the start of a
  sentence. Version 3 bundles verify under their own rules, with a warning for each clause that the
  new rules reject.
- **Test:** `tests/review/test_redaction.py` (`VERSION_4_DERIVATIONS`), `tests/web/test_bundles.py`,
  `tests/review/test_release_bundles.py`.
- **Cost:** A new bundle version, which earlier verifiers cannot read. A word such as "Save" stays
  inside a name.
