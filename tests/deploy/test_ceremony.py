import itertools
import shutil

import pytest
from msgspec.structs import replace

from venire.deploy import dkg, sharing
from venire.deploy.ceremony import Ceremony
from venire.deploy.errors import DeploymentError
from venire.files import read_json, write_json
from venire.protocol import bls
from venire.protocol.threshold import combine_shares
from venire.signer.config import load_signer_keys

NAMES = ("a", "b", "c", "d", "e")
MESSAGE = b"round header"


class Owners:
    """Runs the steps of one ceremony for every signer."""

    def __init__(self, root, ceremony_name, names, resharing=None):
        self.root, self.directory, self.names = root, root / ceremony_name, names
        self.ceremony = Ceremony(self.directory)
        for name in names:
            self.announce_signer(name)
        self.plan = self.ceremony.write_plan(resharing)

    def get_keys_path(self, name):
        return self.root / "keys" / name / "keys.json"

    def read_shares(self, name):
        return load_signer_keys(self.get_keys_path(name)).index_shares()

    def announce_signer(self, name):
        self.ceremony.announce_signer(self.get_keys_path(name), name=name, peer_address=f"{name}:1")

    def deal_shares(self):
        for dealer in self.plan.list_dealers():
            plan_hash = self.plan.compute_hash().hex()
            self.ceremony.deal_shares(self.get_keys_path(dealer.name), plan_hash=plan_hash)

    def complete_ceremony(self):
        self.deal_shares()
        for name in self.names:
            self.ceremony.confirm_transcript(self.get_keys_path(name))
        return self.ceremony.read_confirmed_transcript()

    def read_sharing(self, name):
        return read_json(self.directory / f"dealing-{name}.json", dkg.Dealing).sharing

    def create_sharing(self, name, threshold=3):
        keys = [participant.encryption_key for participant in self.plan.list_participants()]
        context = dkg.compute_context(self.plan, name)
        return sharing.share_secret(7, keys, threshold=threshold, context=context)

    def write_sharing(self, name, body, signer_name=None):
        clock_secret = load_signer_keys(self.get_keys_path(signer_name or name)).clock_secret
        context = dkg.compute_context(self.plan, name)
        dealing = dkg.sign_dealing(body, context=context, clock_secret=clock_secret)
        write_json(self.directory / f"dealing-{name}.json", dealing)

    def can_sign(self, transcript, indices):
        specs = {index: transcript.signers[index] for index in indices}
        shares = {
            index: bls.sign_message(self.read_shares(spec.name)[spec.share_key], MESSAGE)
            for index, spec in specs.items()
        }
        return bls.verify_signature(transcript.beacon_key, MESSAGE, combine_shares(shares))


@pytest.fixture
def owners(tmp_path):
    return Owners(tmp_path, "first", NAMES)


def start_resharing(owners, transcript, names, dealer_names, ceremony_name="second"):
    resharing = dkg.Resharing(
        beacon_key=transcript.beacon_key, signers=transcript.signers, dealer_names=dealer_names
    )
    return Owners(owners.root, ceremony_name, names, resharing)


def test_any_three_shares_sign_and_no_two_do(owners):
    transcript = owners.complete_ceremony()
    assert all(owners.can_sign(transcript, group) for group in itertools.combinations(range(5), 3))
    assert not any(
        owners.can_sign(transcript, group) for group in itertools.combinations(range(5), 2)
    )


def test_only_the_private_key_file_remains(owners):
    owners.complete_ceremony()
    files = list(owners.get_keys_path("a").parent.iterdir())
    assert [(path.name, path.stat().st_mode & 0o777) for path in files] == [("keys.json", 0o600)]


def test_repeating_every_step_changes_nothing(owners):
    transcript = owners.complete_ceremony()
    assert Owners(owners.root, "first", NAMES).complete_ceremony() == transcript
    assert len(owners.read_shares("a")) == 1


def mix_encrypted_shares(owners):
    other = owners.create_sharing("c")
    return replace(
        owners.read_sharing("c"),
        ephemeral_key=other.ephemeral_key,
        encrypted_shares=other.encrypted_shares,
    )


def alter_sharing(**changes):
    return lambda owners: replace(owners.read_sharing("c"), **changes)


@pytest.mark.parametrize(
    ("create_sharing", "expected_cause"),
    [
        (mix_encrypted_shares, "invalid share for a"),
        (alter_sharing(encrypted_shares=(b"",) * 5), "invalid share for a"),
        (alter_sharing(ephemeral_key=bytes(32)), "invalid share for a"),
        (alter_sharing(encrypted_shares=()), "commitments and shares"),
        (alter_sharing(proof_response=bytes(32)), "proof of knowledge"),
        (alter_sharing(proof_response=b"\xff" * 32), "proof of knowledge"),
        (alter_sharing(commitments=(bytes(96),) * 3), "invalid commitment"),
        (lambda owners: owners.create_sharing("c", threshold=4), "commitments and shares"),
        (lambda owners: owners.read_sharing("b"), "proof of knowledge"),
    ],
)
def test_invalid_dealing_aborts_and_names_its_dealer(owners, create_sharing, expected_cause):
    owners.deal_shares()
    owners.write_sharing("c", create_sharing(owners))
    with pytest.raises(dkg.InvalidDealingError, match=expected_cause) as error:
        owners.complete_ceremony()
    assert error.value.dealer_name == "c"
    assert owners.read_shares("a") == {}


def test_dealing_signed_by_another_participant_is_rejected(owners):
    owners.write_sharing("c", owners.create_sharing("c"), signer_name="b")
    with pytest.raises(dkg.InvalidDealingError, match="dealing of c is altered"):
        owners.complete_ceremony()


def test_dealer_that_sends_two_valid_dealings_prevents_confirmation(owners):
    owners.deal_shares()
    owners.ceremony.confirm_transcript(owners.get_keys_path("a"))
    owners.write_sharing("c", owners.create_sharing("c"))
    for name in NAMES[1:]:
        owners.ceremony.confirm_transcript(owners.get_keys_path(name))
    with pytest.raises(DeploymentError, match="a did not confirm"):
        owners.ceremony.read_confirmed_transcript()


def test_dealer_refuses_a_plan_that_was_not_agreed(owners):
    other = Owners(owners.root, "other", ("a", "x", "y"))
    shutil.copy(other.directory / "plan.json", owners.directory)
    with pytest.raises(DeploymentError, match="does not have the agreed"):
        owners.deal_shares()


@pytest.mark.parametrize("new_names", ["abcdf", "xyz", "abcdefg"])
def test_resharing_keeps_the_public_key(owners, new_names):
    old = owners.complete_ceremony()
    successors = start_resharing(owners, old, new_names, dealer_names=("d", "a", "c"))
    new = successors.complete_ceremony()
    threshold = len(new_names) // 2 + 1
    assert new.beacon_key == old.beacon_key
    assert successors.can_sign(new, range(len(new_names))[-threshold:])
    assert not successors.can_sign(new, range(threshold - 1))
    assert owners.can_sign(old, range(3))


def test_resharing_needs_a_threshold_of_dealers(owners):
    with pytest.raises(DeploymentError, match="at least 3"):
        start_resharing(owners, owners.complete_ceremony(), "abcdf", dealer_names=("a", "b"))


def test_resharing_rejects_a_dealer_of_another_secret(owners):
    successors = start_resharing(owners, owners.complete_ceremony(), "abcdf", ("a", "b", "c"))
    successors.write_sharing("b", successors.create_sharing("b"))
    with pytest.raises(dkg.InvalidDealingError, match="dealing of b deals another secret"):
        successors.complete_ceremony()


def test_old_shares_are_deleted_only_after_the_switch(owners):
    old = owners.complete_ceremony()
    successors = start_resharing(owners, old, "abcdf", ("a", "b", "c"))
    new = successors.complete_ceremony()
    with pytest.raises(DeploymentError, match="policy in force"):
        successors.ceremony.delete_old_shares(owners.get_keys_path("a"), old.signers)
    upcoming = start_resharing(owners, new, "abcde", ("a", "b", "c"), "third").complete_ceremony()
    deleted_counts = [
        successors.ceremony.delete_old_shares(owners.get_keys_path(name), new.signers)
        for name in "aef"
    ]
    assert deleted_counts == [1, 1, 0]
    expected_keys = [new.signers[0].share_key, upcoming.signers[0].share_key]
    assert list(owners.read_shares("a")) == expected_keys
    assert list(owners.read_shares("e")) == [upcoming.signers[4].share_key]
