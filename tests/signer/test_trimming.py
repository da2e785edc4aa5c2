import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.fakes import FAKE_MANIFEST
from venire.protocol.entries import Accept, encode_record, hash_payload
from venire.protocol.policy import GatewaySpec, Policy, SignerSpec
from venire.signer.trimming import compute_trim_position

# 0 stands for a replica that reports no status.
POSITIONS = st.lists(st.integers(0, 9), min_size=1, max_size=7)


@settings(derandomize=True, database=None, deadline=None, max_examples=300)
@given(POSITIONS, POSITIONS)
def test_trim_position_is_the_last_that_survives_a_minority_crash_and_a_lost_disk(
    signer_positions, gateway_positions
):
    signers = {f"signer-{index}": value for index, value in enumerate(signer_positions)}
    gateways = {f"gateway-{index}": value for index, value in enumerate(gateway_positions)}
    policy = Policy(
        sequence=0,
        models=(FAKE_MANIFEST,),
        planned_size=2,
        signers=tuple(SignerSpec(name, "", name.encode(), b"") for name in signers),
        gateways=tuple(GatewaySpec(name, "", "") for name in gateways),
    )

    def is_safe(position):
        signer_count = sum(value >= position for value in signer_positions)
        gateway_count = sum(value >= position for value in gateway_positions)
        required_count = min(len(signers) // 2 + 2, len(signers))
        return signer_count >= required_count and 2 * gateway_count > len(gateways)

    reported = {name: value for name, value in (signers | gateways).items() if value}
    assert compute_trim_position(policy, reported) == max(filter(is_safe, range(10)))


def test_log_is_trimmed_later_while_a_minority_of_each_role_is_down(cluster, monkeypatch):
    monkeypatch.setattr("venire.signer.trimming._TRIM_INTERVAL_S", 2.0)
    for name in ("signer-0", "signer-1", "gateway-0"):
        cluster.machines[name].process.crash()
    position = cluster.log.get_end_position()
    cluster.loop.run_for(30)
    assert cluster.log.trimmed_position <= position
    assert cluster.loop.run_until(lambda: cluster.log.trimmed_position > position, timeout_s=60)


@pytest.mark.parametrize("cluster", [3], indirect=True)
@pytest.mark.parametrize("has_stored_gap", [False, True])
def test_accept_with_an_empty_payload_is_trimmed(cluster, monkeypatch, has_stored_gap):
    monkeypatch.setattr("venire.signer.trimming._TRIM_INTERVAL_S", 2.0)
    entry = Accept(
        gateway="gateway-0",
        model_id=bytes(32),
        request_keys=(bytes(32),),
        input_commitments=(bytes(32),),
        deadlines_ms=(0,),
        payload_hash=hash_payload(b""),
    )
    cluster.log.append_record(encode_record(entry))
    position = cluster.log.get_end_position()
    cluster.loop.run_for(1)
    if has_stored_gap:  # As release 0.2.0 left it.
        for archive in cluster.archives.values():
            ledger = archive.follower.ledger
            ledger.tables.payload_gaps[position] = ledger.header.round
    assert cluster.loop.run_until(lambda: cluster.log.trimmed_position > position, timeout_s=40)


def test_signers_trim_only_what_a_majority_of_gateways_holds(cluster):
    for name in ("gateway-1", "gateway-2"):
        cluster.machines[name].process.crash()
    cluster.loop.run_for(60)
    position = cluster.read_header("gateway-1").log_position
    assert cluster.log.trimmed_position <= position
    cluster.start_machine(cluster.machines["gateway-1"])
    assert cluster.loop.run_until(lambda: cluster.log.trimmed_position > position, timeout_s=120)
