"""Starts an audit at the checkpoint of a pruned log, whose state the signers vouch for."""

from collections.abc import Sequence

import msgspec

from venire.ledger.checkpoints import decode_page, hash_page, select_public_pages
from venire.ledger.ledger import Ledger
from venire.protocol.errors import VerificationError
from venire.replica.checkpoints.verification import verify_offer
from venire.replica.messages import CheckpointOffer


def install_exported_checkpoint(ledger: Ledger, parts: Sequence[bytes]) -> bool:
    """Return whether `parts` include the pages that only auditors get.

    Raise VerificationError unless a signed header commits to `parts`.
    """
    try:
        offer = msgspec.msgpack.decode(parts[0], type=CheckpointOffer)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise VerificationError(f"the checkpoint is malformed: {error}") from error
    if not verify_offer(offer, ledger.network_id, ledger.genesis.beacon_key):
        raise VerificationError("no signed header commits to the checkpoint")
    page_hashes = decode_page(offer.manifest)
    if not (is_complete := len(parts[1:]) == len(page_hashes)):
        page_hashes = select_public_pages(offer.manifest)
    if list(map(hash_page, parts[1:])) != list(page_hashes.values()):
        raise VerificationError("the checkpoint's pages differ from those of its manifest")
    manifest = msgspec.msgpack.encode(page_hashes)
    ledger.install_checkpoint(manifest, parts[1:], offer.signatures, is_pruned=True)
    return is_complete
