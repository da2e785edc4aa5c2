"""A signer's configuration and key file."""

from pathlib import Path
from typing import Final, Literal

from venire.files import read_json
from venire.protocol import bls, ed25519
from venire.protocol.encoding import Hash, Record
from venire.replica.config import ReplicaConfig

# Values of `status` in the response of /readyz.
READY_STATUS: Final = "ready"
MISSING_SHARE_STATUS: Final = "the keys file lacks the share that the policy lists"


class SignerConfig(ReplicaConfig, frozen=True, kw_only=True):
    # A JSON `SignerKeys`. It is read again whenever the policy names a share not yet loaded.
    keys_path: Path
    # Serves /healthz, /readyz and /metrics over plain HTTP.
    monitoring_address: str | None = None

    def get_new_store_path(self) -> Path:
        """This file exists from a start with an empty store until the signer's admission."""
        return self.data_directory / f"{self.name}.new-store"


class SignerKeys(Record, frozen=True, kw_only=True):
    version: Literal[1]
    clock_secret: ed25519.Key
    # Big-endian scalars. During a resharing there are two: the old share and the new one.
    shares: tuple[Hash, ...] = ()

    def index_shares(self) -> dict[bytes, int]:
        """Return the shares by their public keys."""
        scalars = [int.from_bytes(share) for share in self.shares]
        return {bls.derive_public_key(scalar): scalar for scalar in scalars}


def load_signer_keys(path: Path) -> SignerKeys:
    return read_json(path, SignerKeys)
