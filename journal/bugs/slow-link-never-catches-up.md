# A replica on a slow link never caught up

**Found by** a model that tested storage and had not written it.

**Symptom.** Behind 8 Mbit/s, a signer with an empty disk saturated its link and stored nothing.

**Cause.** It fetched 1 MiB from each of seven peers at once, so every query passed its fixed timeout
of 5 s and was discarded. After 2 s, each range was also requested again from another peer.

**Fix.** Each 4 KiB of a response that is arriving adds a second to its timeout. A range is repeated
only after 2 s plus twice the latest transfer of the fastest live peer, which a slow or hostile peer
cannot raise.

**Test.** `tests/replica/test_slow_links.py`. **Script:** `storage/slow_link_never_catches_up`.

**Cost.** A peer that sends slowly keeps its connection longer. Other peers still replace its ranges.
