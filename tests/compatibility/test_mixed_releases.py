"""Later fixes that a process of 0.3.0 lacks during an upgrade. Patches restore its behavior."""

import pytest

from tests.gateway import test_erasure_confirmation
from tests.gateway.test_admission import network  # noqa: F401
from tests.log.test_lifetimes import backend, encode_tenants_change  # noqa: F401
from tests.node import test_gateway_outages
from venire.gateway.admission.binder import RequestBinder
from venire.gateway.delivery.registrar import LedgerRegistrar
from venire.log.etcd.layout import WRITER_KEY_PREFIX
from venire.log.messages import WriteId
from venire.protocol.messages import MembershipUpdate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 ignores its open appends")
def test_earlier_gateway_confirms_an_erasure_only_after_its_appends(network, monkeypatch):  # noqa: F811
    monkeypatch.setattr(RequestBinder, "has_erased_appends", lambda _: False)
    test_erasure_confirmation.test_gateway_confirms_a_cutoff_only_after_its_appends(
        network, monkeypatch, gateway="gateway-0", delay_s=1.8
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 ignores a join in flight")
def test_leave_at_earlier_gateways_outlasts_a_delayed_join(monkeypatch):
    def report_any_departure(registrar, link):
        update, ledger = compute_membership(registrar, link), registrar._ledger
        public_key = link.join.public_key
        has_left = public_key not in ledger.membership.members and link.leave
        if update.status == "joining" and has_left and ledger.tables.departures.get(public_key):
            return MembershipUpdate("left", "it left the network")
        return update

    compute_membership = LedgerRegistrar._compute_membership
    monkeypatch.setattr(LedgerRegistrar, "_compute_membership", report_any_departure)
    test_gateway_outages.test_leave_during_a_return_outlasts_the_delayed_join(
        monkeypatch, is_restarted=False
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.3.0 does not fence its writes")
@pytest.mark.parametrize("backend", ["etcd"], indirect=True)
async def test_late_write_of_an_earlier_log_member_does_not_follow_an_erasure(backend, monkeypatch):  # noqa: F811
    async def hold_request(request):
        held_requests.append(request)
        raise TimeoutError

    held_requests = []
    with monkeypatch.context() as patch, pytest.raises(TimeoutError):
        patch.setattr(backend._etcd, "send_request", hold_request)
        await backend.write_records(WriteId(b"late", 0), [b"late"])
    [request] = held_requests
    for index in reversed(range(len(request.compare))):
        if not request.compare[index].key.startswith(WRITER_KEY_PREFIX):
            del request.compare[index]
    position = await backend.write_records(WriteId(b"operator", 0), [encode_tenants_change()])
    await backend._etcd.send_request(request)
    assert await backend.read_end_position() == position
