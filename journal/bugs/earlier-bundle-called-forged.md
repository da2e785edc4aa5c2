# A genuine earlier bundle looked forged

- **Found by:** an independent test, which a model ran with its script
  `splitting_change_rejects_genuine_bundle`.
- **Symptom:** `verify --document` said that a bundle of release 0.3.0 "holds other clauses", after
  a new abbreviation had moved a clause boundary.
- **Cause:** Splitting changed without a new bundle version.
- **Fix:** New bundles have version 4. For an earlier version, the command says that the clauses are
  not confirmed and lists the differences. It still exits 1, because a forger can claim any version.
- **Test:** `tests/review/test_release_bundles.py`.
- **Cost:** Such a file must be reviewed again to get a match.
