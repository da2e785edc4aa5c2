"""The failure of an audit."""

from venire.protocol.errors import VerificationError


class AuditError(VerificationError):
    """A round of the public log breaks a rule of the protocol."""

    def __init__(self, round_number: int, cause: str) -> None:
        super().__init__(f"the audit failed at round {round_number}: {cause}")
        self.round_number = round_number
