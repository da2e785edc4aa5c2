# A gateway that was switched to light kept its store

**Found by** an independent tester, a model, by reading.

**Symptom.** Texts that were erased later stayed in its `data/store`, beside the secret that decrypts them.

**Cause.** A light gateway never opens that directory.

**Fix.** It deletes its former stores once it holds a lease, which proves that the policy lists it as light and that a ledger gateway is
current. A wrong `has_ledger = false` thus deletes nothing. Nor does it touch an open store or a signer's directory.

If `data/store` was a symbolic link, the deletion at first failed with a logged error. It now removes the store's own files from
the link's target, which may hold others, and then the link.

**Test.** `tests/gateway/test_former_store.py`.

**Cost.** Switching back needs a full catch-up.
