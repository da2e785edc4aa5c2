"""The steps of a key ceremony, which exchange public files through a directory."""

from pathlib import Path
from typing import Final, Literal

from msgspec.structs import replace

from venire.deploy import dkg, sharing
from venire.deploy.errors import DeploymentError
from venire.deploy.ownership import create_service_directory, transfer_to_owner
from venire.files import read_json, write_json
from venire.protocol import bls, ed25519
from venire.protocol.encoding import Hash, Record
from venire.protocol.limits import MAX_SIGNER_COUNT
from venire.protocol.policy import SignerSpec
from venire.signer.config import SignerKeys, load_signer_keys

PLAN_FILE_NAME: Final = "plan.json"


def format_file_name(kind: str, signer_name: str) -> str:
    return f"{kind}-{signer_name}.json"


class _DecryptionKeyFile(Record, frozen=True):
    version: Literal[1]
    decryption_key: Hash


class Ceremony:
    """Every step can be repeated after an interruption. Secrets stay beside `keys_path`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._plan_path = directory / PLAN_FILE_NAME

    def announce_signer(self, keys_path: Path, *, name: str, peer_address: str) -> dkg.Participant:
        """Create the signer's keys if they are absent, and publish their public halves."""
        if not keys_path.exists():
            _write_private_file(
                keys_path, SignerKeys(version=1, clock_secret=ed25519.generate_secret_key())
            )
        clock_secret = load_signer_keys(keys_path).clock_secret
        clock_key = ed25519.derive_public_key(clock_secret)
        path = self._get_message_path("announcement", name)
        if path.exists():
            previous = read_json(path, dkg.Announcement).participant
            if (previous.clock_key, previous.peer_address) != (clock_key, peer_address):
                raise DeploymentError(f"{path} already announces another key or address")
            return previous
        if self._plan_path.exists():
            raise DeploymentError(f"{self._plan_path} exists; a new ceremony needs a new directory")
        decryption_key = sharing.generate_decryption_key()
        participant = dkg.Participant(
            name=name,
            peer_address=peer_address,
            clock_key=clock_key,
            encryption_key=sharing.derive_encryption_key(decryption_key),
        )
        key_file = _DecryptionKeyFile(1, decryption_key)
        _write_private_file(_get_decryption_key_path(keys_path, participant), key_file)
        signature = ed25519.sign_message(clock_secret, participant.compute_hash())
        announcement = dkg.Announcement(version=1, participant=participant, signature=signature)
        write_json(path, announcement, is_public=True)
        return participant

    def read_announcements(self) -> tuple[dkg.Announcement, ...]:
        paths = sorted(self.directory.glob("announcement-*.json"))
        if not 1 <= len(paths) <= MAX_SIGNER_COUNT:
            raise DeploymentError(
                f"{self.directory} holds {len(paths)} announcements, "
                f"expected 1 to {MAX_SIGNER_COUNT}"
            )
        return tuple(read_json(path, dkg.Announcement) for path in paths)

    def write_plan(self, resharing: dkg.Resharing | None = None) -> dkg.Plan:
        """Fix the new signer set as everyone who has announced."""
        plan = dkg.Plan(version=1, announcements=self.read_announcements(), resharing=resharing)
        dkg.check_plan(plan)
        if self._plan_path.exists() and self.read_plan() != plan:
            raise DeploymentError(f"{self._plan_path} already holds a different plan")
        write_json(self._plan_path, plan, is_public=True)
        return plan

    def write_resharing_plan(
        self, beacon_key: bytes, signers: tuple[SignerSpec, ...], dealer_names: tuple[str, ...] = ()
    ) -> dkg.Plan:
        """By default, each of the present `signers` that has announced deals its share."""
        clock_keys = {message.participant.clock_key for message in self.read_announcements()}
        names = dealer_names or tuple(spec.name for spec in signers if spec.clock_key in clock_keys)
        return self.write_plan(
            dkg.Resharing(beacon_key=beacon_key, signers=signers, dealer_names=names)
        )

    def read_plan(self) -> dkg.Plan:
        plan = read_json(self._plan_path, dkg.Plan)
        dkg.check_plan(plan)
        return plan

    def deal_shares(self, keys_path: Path, *, plan_hash: str) -> None:
        """Publish this signer's dealing.

        The recipients of a resharing jointly receive the key, so `plan_hash` must come from an
        agreement among the signers' owners and not from the directory.
        """
        plan, keys = self.read_plan(), load_signer_keys(keys_path)
        if plan.compute_hash().hex() != plan_hash:
            raise DeploymentError(f"{self._plan_path} does not have the agreed {plan_hash=}")
        dealers = {dealer.clock_key: dealer for dealer in plan.list_dealers()}
        dealer = dealers.get(ed25519.derive_public_key(keys.clock_secret))
        if dealer is None:
            raise DeploymentError(f"{keys_path} belongs to no dealer of this plan")
        path = self._get_message_path("dealing", dealer.name)
        if path.exists():
            return
        secret: int | None = bls.generate_secret_key()
        if isinstance(dealer, SignerSpec):
            secret = keys.index_shares().get(dealer.share_key)
        if secret is None:
            raise DeploymentError(f"{keys_path} lacks the share that this plan reshares")
        dealing = dkg.create_dealing(plan, dealer.name, secret, keys.clock_secret)
        write_json(path, dealing, is_public=True)

    def confirm_transcript(self, keys_path: Path) -> dkg.Transcript:
        """Check every dealing, store the new share after any old one, and sign the transcript."""
        plan, keys = self.read_plan(), load_signer_keys(keys_path)
        participants = plan.list_participants()
        indices = {participant.clock_key: index for index, participant in enumerate(participants)}
        index = indices.get(ed25519.derive_public_key(keys.clock_secret))
        if index is None:
            raise DeploymentError(f"{keys_path} belongs to no participant of this plan")
        dealings = self._read_dealings(plan)
        transcript = dkg.build_transcript(plan, dealings)
        key_path = _get_decryption_key_path(keys_path, participants[index])
        share = keys.index_shares().get(transcript.signers[index].share_key)
        if share is None:
            decryption_key = read_json(key_path, _DecryptionKeyFile).decryption_key
            share = dkg.compute_share(plan, dealings, index, decryption_key)
            _write_private_file(keys_path, replace(keys, shares=(*keys.shares, share.to_bytes(32))))
        key_path.unlink(missing_ok=True)
        confirmation = dkg.Confirmation(
            version=1,
            signature=ed25519.sign_message(keys.clock_secret, transcript.digest),
            share_signature=bls.sign_message(share, transcript.digest),
        )
        path = self._get_message_path("confirmation", participants[index].name)
        write_json(path, confirmation, is_public=True)
        return transcript

    def read_confirmed_transcript(self) -> dkg.Transcript:
        """Return the result, once every participant has confirmed the same transcript."""
        plan = self.read_plan()
        transcript = dkg.build_transcript(plan, self._read_dealings(plan))
        for spec in transcript.signers:
            message = read_json(self._get_message_path("confirmation", spec.name), dkg.Confirmation)
            if not (
                ed25519.verify_signature(spec.clock_key, transcript.digest, message.signature)
                and bls.verify_signature(spec.share_key, transcript.digest, message.share_signature)
            ):
                raise DeploymentError(
                    f"{spec.name} did not confirm transcript {transcript.digest.hex()}"
                )
        return transcript

    def delete_old_shares(self, keys_path: Path, signers_in_force: tuple[SignerSpec, ...]) -> int:
        """Delete the shares that this resharing replaced, and return their number."""
        resharing, keys = self.read_plan().resharing, load_signer_keys(keys_path)
        if resharing is None or self.read_confirmed_transcript().signers != signers_in_force:
            raise DeploymentError("the policy in force does not list the shares of this resharing")
        # Shares are stored oldest first. Those of an aborted earlier ceremony are deleted too,
        # and those of a later one are kept.
        deleted_count = 0
        for index, share_key in enumerate(keys.index_shares()):
            if any(spec.share_key == share_key for spec in signers_in_force):
                deleted_count = index
            elif any(spec.share_key == share_key for spec in resharing.signers):
                deleted_count = index + 1
        _write_private_file(keys_path, replace(keys, shares=keys.shares[deleted_count:]))
        return deleted_count

    def _read_dealings(self, plan: dkg.Plan) -> list[dkg.Dealing]:
        paths = [self._get_message_path("dealing", dealer.name) for dealer in plan.list_dealers()]
        return [read_json(path, dkg.Dealing) for path in paths]

    def _get_message_path(self, kind: str, name: str) -> Path:
        return self.directory / format_file_name(kind, name)


def _write_private_file(path: Path, value: object) -> None:
    create_service_directory(path.parent)
    write_json(path, value)
    transfer_to_owner([path], path.parent)


def _get_decryption_key_path(keys_path: Path, participant: dkg.Participant) -> Path:
    return keys_path.with_name(f"ceremony-{participant.encryption_key[:8].hex()}.json")
