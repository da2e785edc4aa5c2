# No section was cited after a first "§" number that skipped one

**Found by** an independent tester, a model, with `signed_sections_never_resume`.

**Symptom.** After "PART I", § 3 to § 6 gave no section. No release had it.

**Cause.** A number that could be a statute's was not recorded, so its successors were rejected too.

**Fix.** Its direct successor counts, in both verifiers. The first number stays uncertain.

**Test.** The outline "signed sections after a gap" in `tests/review/test_sections.py`.

**Cost.** The second of two consecutive quoted statutes is cited there, as in the previous release.
