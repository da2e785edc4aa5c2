"""The status file, from which a volunteer reads the node's membership status and contribution."""

from pathlib import Path
from typing import Final, Literal

import msgspec

from venire.protocol.messages import NodeStatus

STATUS_FILE_NAME: Final = "status.json"


class StatusReport(msgspec.Struct, kw_only=True):
    version: Literal[1] = 1
    public_key: bytes = b""
    invite_key: bytes = b""
    pid: int = 0
    status: NodeStatus = "joining"
    reason: str = ""
    return_time_ms: int = 0
    # The invite's, as a majority of the gateways last reported it. It can only have risen since.
    use_count: int = 0
    # That of the latest membership which the node had or asked for. A leave signs no later one.
    leave_use_count: int = 0
    connected_gateways: list[str] = []
    claim_count: int = 0
    vote_count: int = 0
    # Segment runs, counted per request.
    execution_count: int = 0
    expired_task_count: int = 0
    capped_task_count: int = 0
    cpu_time_s: float = 0.0
    # Payloads, without the headers of TLS and TCP.
    received_bytes: int = 0
    sent_bytes: int = 0
    # Why the node takes no work at present, if it does not.
    pause_reason: str = ""
    pause_count: int = 0
    model_errors: list[str] = []


def read_status(data_directory: Path) -> StatusReport | None:
    try:
        return msgspec.json.decode(
            (data_directory / STATUS_FILE_NAME).read_bytes(), type=StatusReport
        )
    except (FileNotFoundError, msgspec.DecodeError):
        return None


def write_status(data_directory: Path, report: StatusReport) -> None:
    """Replace the file without fsync: the counts are informational."""
    data_directory.mkdir(parents=True, exist_ok=True)
    path, content = data_directory / STATUS_FILE_NAME, msgspec.json.encode(report)
    temporary_path = data_directory / f".{STATUS_FILE_NAME}"
    try:
        temporary_path.write_bytes(content)
        temporary_path.replace(path)
    except OSError:
        if not path.exists():
            raise
        # A full disk has no block for a new file, but the existing file has one.
        with path.open("r+b") as file:
            file.write(content.ljust(path.stat().st_size))
