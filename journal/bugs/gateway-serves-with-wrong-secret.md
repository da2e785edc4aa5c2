# A gateway served with a wrong secret

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** With one flipped bit in `gateway.secret`, a gateway logged an error and became ready. No
other gateway could read what it certified, and it could read none of theirs.

**Cause.** `SecretFile.apply_policy` treated a conflict with the policy's sealed secrets like a failed
write. A gateway whose TLS key was newer than the delivery could not compare anything.

**Fix.** The delivery now lists an 8-byte HMAC fingerprint of each generation. A gateway exits if a
generation that has been activated differs. A delivery of an earlier release has no fingerprints, so it
is compared by content, and only once it has been activated: it may come from a corrupt operator's
file, and must then not stop every gateway. The file is never repaired automatically, because it may
be the only key to what that gateway has already stored. Before the first rotation no delivery exists,
and a gateway with a wrong secret cannot decrypt the tenants, so it admits no request.

**Test.** `tests/gateway/test_secret_file.py`. Reproduction: `operations/gateway_serves_with_wrong_secret`.

**Cost.** The delivery grows by 10 bytes per generation, in a trailing array element that earlier
releases ignore. A gateway with a wrong file is down instead of up. One that cannot unseal an earlier
release's delivery stays unchecked until the next rotation, which the upgrade steps therefore include.
