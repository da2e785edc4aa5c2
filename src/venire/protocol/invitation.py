"""The invite string: everything that a volunteer needs to join."""

import base64
from typing import Final

import msgspec

from venire.errors import VenireError
from venire.protocol import ed25519
from venire.protocol.encoding import Hash, Name, Record
from venire.protocol.entries import Invite

_PREFIX: Final = "venire1-"


class InvalidInvitationError(VenireError):
    """An invite string does not decode."""


class Invitation(Record, frozen=True, kw_only=True, array_like=True):
    network_id: Hash
    ca_pem: str
    # Node addresses by gateway name. A connected gateway supplies the current list.
    gateways: dict[Name, str]
    invite: Invite
    invite_secret: ed25519.Key


def encode_invitation(invitation: Invitation) -> str:
    return _PREFIX + base64.urlsafe_b64encode(msgspec.msgpack.encode(invitation)).decode()


def decode_invitation(text: str) -> Invitation:
    text = text.strip()
    if not text.startswith(_PREFIX):
        raise InvalidInvitationError(f"the invite must start with {_PREFIX!r}")
    try:
        data = base64.urlsafe_b64decode(text.removeprefix(_PREFIX))
        return msgspec.msgpack.decode(data, type=Invitation)
    except (ValueError, msgspec.DecodeError) as error:
        raise InvalidInvitationError(f"the invite is truncated or altered: {error}") from error
