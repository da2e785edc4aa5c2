"""The further messages between a gateway and its own archive. They trust each other.

The archive begins with a `FeedRound` of its stored state, and sends nothing else but `ArchiveExit`
until the first heartbeat.
"""

from typing import NamedTuple, TypeAlias

from venire.feed.messages import LedgerMessage, LightMessage
from venire.protocol.entries import Join
from venire.protocol.messages import Depart, MembershipUpdate, Message, Rejoin
from venire.replica.messages import Announcement
from venire.tenancy.inputs import Input


class AdoptedRequest(NamedTuple):
    key: bytes
    stored: Input
    origin: str
    model_id: bytes
    deadline_ms: int


class Adopt(Message, frozen=True):
    """Pending requests that the gateway must execute. `FeedRound` reports their outcomes."""

    requests: list[AdoptedRequest]


class PeerCertificates(Message, frozen=True):
    """By name: the expiry time of each signer and gateway that the archive is connected to."""

    expiry_times_s: dict[str, int]


class ArchiveExit(Message, frozen=True):
    error: str
    needs_restart: bool  # The store has failed, and a new process can recover it.


class StopArchive(Message, frozen=True):
    """The connection ends once the store is closed."""


class RelayReport(Message, frozen=True):
    """A failure report for the gateways `names`, which subscribe at the archive's peer port."""

    frame: bytes
    names: list[str]


class OpenLink(Message, frozen=True):
    """A node has connected, and has proved possession of `join.public_key`."""

    link_id: int
    join: Join


class UpdateLink(Message, frozen=True):
    link_id: int
    has_models: bool
    message: Rejoin | Depart | None


class CloseLink(Message, frozen=True):
    """Sent by either side."""

    link_id: int


class AdmitLink(Message, frozen=True):
    link_id: int
    invite_key: bytes


class SendMembership(Message, frozen=True):
    link_id: int
    update: MembershipUpdate


LinkEvent: TypeAlias = OpenLink | UpdateLink | CloseLink
LinkCommand: TypeAlias = AdmitLink | SendMembership | CloseLink
GatewayMessage: TypeAlias = LightMessage | LinkEvent | Announcement | RelayReport | StopArchive
ArchiveMessage: TypeAlias = LedgerMessage | LinkCommand | Adopt | PeerCertificates | ArchiveExit
