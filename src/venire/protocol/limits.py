"""Constants that every participant must agree on."""

from typing import Final

# The latest ledger rules, which new networks start with and `policy upgrade` selects.
RULES_VERSION: Final = 4

SEGMENT_COUNT: Final = 6

# One committee is captured with probability at most 2**-SECURITY_BITS. At
# MAX_DRAWS_PER_SECOND that is 8.2e-7 expected captures a year.
SECURITY_BITS: Final = 60
MAX_DRAWS_PER_SECOND: Final = 30_000
MAX_COMMITS_PER_SECOND: Final = MAX_DRAWS_PER_SECOND // SEGMENT_COUNT
# Without this cap, any `dishonest_count + 1` keys would be a quorum of every committee.
MAX_COMMITTEE_SIZE: Final = 512
# One node in DISHONEST_DIVISOR is assumed to be dishonest.
DISHONEST_DIVISOR: Final = 5
# Corrupting a chosen committee member is assumed to take longer than this.
SETTLE_WINDOW_MS: Final = 30_000

# A gateway answers a request that exceeds one of these with a 4xx status.
MAX_TEXT_SIZE_BYTES: Final = 64 * 1024
MAX_QUERY_SIZE_BYTES: Final = 4096
MAX_REQUEST_ID_SIZE_BYTES: Final = 256
DEFAULT_DEADLINE_MS: Final = 10_000
MAX_DEADLINE_MS: Final = 3_600_000
# An encoded `ModelInput` has a header of 4 bytes.
MAX_INPUT_SIZE_BYTES: Final = 4 + MAX_QUERY_SIZE_BYTES + MAX_TEXT_SIZE_BYTES

# Requests per `Accept` entry and `Settle` entry.
MAX_BATCH_SIZE: Final = 256
# Requests per task and per `Certify` entry. Several `Bind` entries then precede it.
MAX_CERTIFIED_BATCH_SIZE: Final = 1024
# Text per `Accept` entry and per interactive batch: the size of MAX_BATCH_SIZE activations.
MAX_BATCH_TEXT_SIZE_BYTES: Final = 384 * 1024
# Outputs per `Settle` entry, which is one record of the log. The spans of any one text fit.
MAX_BATCH_RESULT_SIZE_BYTES: Final = 768 * 1024

# Replicas hold pending requests and shared records in memory, so a gateway's further entries are
# invalid once it has this many. An honest gateway queues at most a quarter as many requests.
MAX_PENDING_PER_GATEWAY: Final = 2**18
MAX_RECORD_BYTES_PER_GATEWAY: Final = 32 * 1024 * 1024
# A smaller record counts as this size, which also bounds the number of records.
MIN_SHARED_RECORD_SIZE_BYTES: Final = 4096
# A larger `PutRecord` does not decode.
MAX_SHARED_RECORD_SIZE_BYTES: Final = 512 * 1024
# Replicas hold this many voided keys, each for at most VOID_LIFETIME_MS. Beyond either, the oldest
# are dropped, and a `Bind` with a request that was admitted before them is invalid.
MAX_VOIDED_KEY_COUNT: Final = 2**16
VOID_LIFETIME_MS: Final = 2 * MAX_DEADLINE_MS
# `Accept` and `Settle` stay valid for this long after the start of version 4, so that the batches
# in flight at an upgrade finish.
UPGRADE_GRACE_MS: Final = SETTLE_WINDOW_MS

# A policy that exceeds one of these does not decode.
MAX_SIGNER_COUNT: Final = 15
MAX_GATEWAY_COUNT: Final = 64
MAX_MODEL_COUNT: Final = 8
MAX_CACHE_COUNT: Final = 1024
MAX_REFERENCE_SIZE: Final = 2**24
MAX_LABEL_COUNT: Final = 256
# Signers drop a round only once this many archives hold it.
MIN_ARCHIVE_COUNT: Final = 3
