from itertools import combinations

import pytest

from tests.vectors.generate import INFINITY_SIGNATURE, add_torsion_point
from tests.vectors.issuer import BEACON_SECRET, GENESIS, compute_share, derive_secret_key
from venire.protocol import bls
from venire.protocol.errors import InvalidPointError
from venire.protocol.threshold import are_shares_of_key, combine_shares, recover_signatures

FIELD_MODULUS = int(
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf"
    "6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab",
    16,
)
MESSAGE = b"message"
SECRET_KEYS = [derive_secret_key(index) for index in range(3)]
KEYS = [bls.derive_public_key(secret_key) for secret_key in SECRET_KEYS]
SIGNATURES = [bls.sign_message(secret_key, MESSAGE) for secret_key in SECRET_KEYS]
SHARE_KEYS = [signer.share_key for signer in GENESIS.policy.signers]
SHARES = [bls.sign_message(compute_share(index), MESSAGE) for index in range(5)]


def test_aggregate_verifies_for_exactly_its_signers_and_message():
    aggregate = bls.aggregate_signatures(map(bls.uncompress_signature, SIGNATURES))
    assert bls.verify_statements([(KEYS, MESSAGE, aggregate)])
    assert not bls.verify_statements([(KEYS[:2], MESSAGE, aggregate)])
    assert not bls.verify_statements([([*KEYS, KEYS[0]], MESSAGE, aggregate)])
    assert not bls.verify_statements([(KEYS, b"other", aggregate)])


def test_infinity_is_rejected_as_a_key_and_as_a_sum_of_keys():
    infinity_key = b"\xc0" + bytes(95)
    opposite_key = bls.derive_public_key(bls.GROUP_ORDER - SECRET_KEYS[0])
    assert not bls.verify_possession(infinity_key, INFINITY_SIGNATURE)
    assert not bls.verify_statements([([KEYS[0], infinity_key], MESSAGE, SIGNATURES[0])])
    assert not bls.verify_statements([([KEYS[0], opposite_key], MESSAGE, INFINITY_SIGNATURE)])
    assert not bls.verify_statements([([], MESSAGE, INFINITY_SIGNATURE)])


def test_rogue_key_forges_an_aggregate_but_has_no_proof_of_possession():
    rogue_key = bls.combine_keys([(KEYS[1], 1), (KEYS[0], bls.GROUP_ORDER - 1)])
    assert bls.verify_statements([([KEYS[0], rogue_key], MESSAGE, SIGNATURES[1])])
    proofs = [bls.prove_possession(secret_key) for secret_key in SECRET_KEYS]
    for proof in (
        bls.sign_message(SECRET_KEYS[1], rogue_key, bls.POSSESSION_DOMAIN),
        bls.combine_signatures([(proofs[1], 1), (proofs[0], bls.GROUP_ORDER - 1)]),
    ):
        assert not bls.verify_possession(rogue_key, proof)


def test_ordinary_signature_of_a_key_is_no_proof_of_possession():
    assert bls.verify_possession(KEYS[0], bls.prove_possession(SECRET_KEYS[0]))
    assert not bls.verify_possession(KEYS[0], bls.sign_message(SECRET_KEYS[0], KEYS[0]))


def test_signature_has_one_encoding():
    """A second encoding of a beacon signature would be a second draw."""
    pairs = (
        (bytes([index]), bls.sign_message(SECRET_KEYS[0], bytes([index]))) for index in range(99)
    )
    message, signature = next(
        pair for pair in pairs if int.from_bytes(pair[1]) % 2**381 + FIELD_MODULUS < 2**381
    )
    value = int.from_bytes(signature)
    variants = [(value + FIELD_MODULUS).to_bytes(48), add_torsion_point(signature)]
    variants += [(value ^ 1 << bit).to_bytes(48) for bit in (381, 382, 383)]
    assert bls.verify_signature(KEYS[0], message, signature)
    assert not any(bls.verify_signature(KEYS[0], message, variant) for variant in variants)


@pytest.mark.parametrize("data", [b"", bytes(48), b"\xff" * 48, bytes(96), b"\xff" * 96])
def test_malformed_points_do_not_verify(data):
    assert not bls.verify_signature(data, MESSAGE, SIGNATURES[0])
    assert not bls.verify_signature(KEYS[0], MESSAGE, data)


def test_aggregation_rejects_a_vote_off_the_curve():
    with pytest.raises(InvalidPointError, match="not on the curve"):
        bls.aggregate_signatures([(3).to_bytes(96)])


def test_batch_verification_rejects_errors_that_cancel_in_the_sum():
    other = bls.sign_message(SECRET_KEYS[0], b"other")
    assert bls.verify_each_signature(KEYS[0], [(MESSAGE, SIGNATURES[0]), (b"other", other)])
    assert not bls.verify_each_signature(KEYS[0], [(MESSAGE, other), (b"other", SIGNATURES[0])])


def test_independent_signatures_must_each_be_valid():
    def verify(keys, signatures):
        triples = list(zip(keys, 3 * [MESSAGE], signatures, strict=True))
        return bls.verify_independent_signatures(triples)

    assert verify(KEYS, SIGNATURES)
    assert not verify(KEYS, SIGNATURES[::-1])
    assert not verify(KEYS, 3 * [INFINITY_SIGNATURE])
    assert not verify([*KEYS[:2], b"\xc0" + bytes(95)], [*SIGNATURES[:2], INFINITY_SIGNATURE])


@pytest.mark.parametrize("share_count", [1, 2, 3, 4, 5])
def test_any_three_shares_and_no_two_give_the_beacon_signature(share_count):
    expected = bls.sign_message(BEACON_SECRET, MESSAGE)
    for indices in combinations(range(5), share_count):
        signature = combine_shares({index: SHARES[index] for index in indices})
        assert (signature == expected) == (share_count >= 3)


@pytest.mark.parametrize("bad_share", [SHARES[1], INFINITY_SIGNATURE, bytes(48)])
def test_recovery_names_the_invalid_shares(bad_share):
    shares = {0: bad_share, 2: SHARES[2], 4: bad_share}
    assert recover_signatures(GENESIS.beacon_key, SHARE_KEYS, [(MESSAGE, shares)]) == ([], [0, 4])


@pytest.mark.parametrize(("last_share", "expected_count"), [(SHARES[4], 3), (SHARES[1], 1)])
def test_recovery_of_several_messages_returns_only_verified_signatures(last_share, expected_count):
    shares = {index: SHARES[index] for index in (0, 2, 4)}
    signings = [(MESSAGE, shares), (MESSAGE, shares), (MESSAGE, shares | {4: last_share})]
    expected = expected_count * [bls.sign_message(BEACON_SECRET, MESSAGE)]
    assert recover_signatures(GENESIS.beacon_key, SHARE_KEYS, signings) == (expected, [])


def test_share_keys_match_the_beacon_key_only_complete_and_in_order():
    assert are_shares_of_key(SHARE_KEYS, GENESIS.beacon_key)
    for keys in (SHARE_KEYS[::-1], SHARE_KEYS[:3], [*SHARE_KEYS[:4], KEYS[0]]):
        assert not are_shares_of_key(keys, GENESIS.beacon_key)


def test_error_in_a_single_signature_does_not_cancel_one_in_the_statements():
    def sign_statement(secret_key, message, offset):
        terms = [(bls.sign_message(secret_key, message), 1), (bls.sign_message(1, b""), offset)]
        return (bls.derive_public_key(secret_key),), message, bls.combine_signatures(terms)

    for offset in (0, 1):
        statement, single = sign_statement(2, b"a", offset), sign_statement(3, b"b", -offset)
        assert bls.verify_statements([statement, single])
        assert bls.verify_statements_and_signature([statement], single) == (offset == 0)


@pytest.mark.parametrize("invalid_indices", [(), (0,), (7,), (2, 3), (2, 5, 6), range(8)])
def test_search_finds_exactly_the_invalid_signers(invalid_indices):
    # The first two keys, and their valid signatures, sum to infinity.
    secret_keys = [1, bls.GROUP_ORDER - 1, *range(2, 8)]
    keys = list(map(bls.derive_public_key, secret_keys))
    signatures = [
        bls.uncompress_signature(
            bls.sign_message(key, bytes([index]) if index in invalid_indices else MESSAGE)
        )
        for index, key in enumerate(secret_keys)
    ]
    if 5 in invalid_indices:
        signatures[5] = b"\xff" * 96
    found_keys = bls.find_invalid_signers(MESSAGE, zip(keys, signatures, strict=True))
    assert sorted(map(keys.index, found_keys)) == list(invalid_indices)
