"""Errors that untrusted protocol data can cause."""

from venire.errors import VenireError
from venire.protocol.limits import RULES_VERSION


class InvalidPointError(VenireError):
    """Bytes do not encode a usable BLS12-381 public key or signature."""


class VerificationError(VenireError):
    """An answer, a refusal or the public data behind it does not verify."""


class UnsupportedRulesError(VerificationError):
    """The network runs ledger rules that this release does not implement."""

    def __init__(self, rules_version: int) -> None:
        super().__init__(rules_version)
        self.rules_version = rules_version

    def __str__(self) -> str:
        return (
            f"the network uses rules_version={self.rules_version}, but this release supports "
            f"versions up to {RULES_VERSION}; upgrade venire"
        )


class MissingEpochError(VerificationError):
    """The available public log lacks an epoch that verification needs."""

    def __init__(self, epoch: int) -> None:
        super().__init__(f"the public log has no roster for {epoch=}; export the log again")
        self.epoch = epoch


class ModelMismatchError(VerificationError):
    """An answer is from another model than the expected one."""


class InsufficientQuorumError(VerificationError):
    """The signers of a segment are not a quorum of its committee."""

    def __init__(self, *, segment_index: int, signer_count: int, skipped_count: int) -> None:
        super().__init__(
            f"the bitmap of {segment_index=} is no quorum: {signer_count=}, {skipped_count=}"
        )
        self.segment_index = segment_index
        self.signer_count = signer_count
        self.skipped_count = skipped_count
