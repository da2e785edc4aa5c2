# All certificates expired together, without a warning

**Found by** a model that read the code.

**Symptom.** A deployment's certificates are issued within minutes and last 825 days. The dashboard, `venire status` and the
alerts stayed green up to that day, after which every new connection fails.

**Cause.** Nothing read an expiry time.

**Fix.** A gateway reads its own certificate and its CA's, and those that its connections to log members, signers and ledger
gateways present. A renewal revokes the previous certificate and so ends its connections, which makes them current
without a new message, even from 0.3.0. The diagnosis names each from 60 days before. A metric feeds two alerts.
Renewal stays a command, because the CA's key is offline and each machine makes its own key.

**Tests.** `test_expiring_certificate_is_a_warning` in `tests/gateway/test_status_reports.py`, and the certificate cases
of `tests/api/test_alerts.py`.

**Cost.** A status reads two small files.
