import asyncio
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from tests.api.harness import Caller, assert_problem, generate_id, read_response
from tests.support.commands import invoke_command, list_operator_options
from tests.support.waiting import wait_until
from venire.client.errors import GatewayError
from venire.client.export import export_public_log
from venire.protocol.api import parse_tenant_id
from venire.protocol.requests import compute_request_key
from venire.tenancy.tenants import TenantsError, hash_api_key

KEY_DEPENDENT_PATHS = (
    "/v1/log/rounds",
    "/v1/models",
    "/v1/models/venire",
    "/v2/models/venire",
    "/v2/models/venire/config",
    "/v2/models/venire/ready",
)


def create_caller(cluster, tenant_name, **options):
    api_key = cluster.tenants.create_api_key(tenant_name, **options)
    return Caller(cluster.gateway_urls[0], api_key), api_key


def test_invalid_credentials_are_rejected(shared_cluster):
    caller, api_key = Caller(shared_cluster.gateway_urls[0]), shared_cluster.api_key
    for value in (
        "",
        "Bearer",
        f"Bearer {api_key}0",
        api_key,
        "Basic !",
        "Basic \xff",
        "Bearer \xff",
    ):
        response = caller.send_request("GET", "/v1/requests/a", headers={"Authorization": value})
        assert_problem(response, 401)
        assert response.headers["WWW-Authenticate"] == "Bearer"
    for path in ("/v1/requests", "/v1/bulk", "/v2/models/venire/infer"):
        assert_problem(caller.send_request("POST", path, {}), 401)


def test_tenant_can_neither_read_nor_bind_another_tenants_id(shared_cluster, caller):
    other_caller, _ = create_caller(shared_cluster, "isolated")
    request_id = generate_id()
    body = caller.submit_text(request_id, "A confidential clause.").body
    assert_problem(other_caller.read_reply(request_id), 404)
    assert_problem(
        other_caller.send_request("DELETE", f"/v1/requests/?request_id={request_id}"), 404
    )
    assert other_caller.submit_text(request_id, "Its own clause.").status == 200
    assert caller.read_reply(request_id).body == body


def test_rotated_key_keeps_the_tenants_requests(shared_cluster):
    old_caller, old_key = create_caller(shared_cluster, "rotating")
    body = old_caller.submit_text("kept").body
    new_caller, _ = create_caller(shared_cluster, "rotating")
    shared_cluster.tenants.revoke_api_key(old_key)
    assert_problem(old_caller.read_reply("kept"), 401)
    assert new_caller.read_reply("kept").body == body


def test_rate_limit_counts_bulk_items_and_spares_other_tenants(shared_cluster, caller):
    limited_caller, _ = create_caller(shared_cluster, "limited", requests_per_minute=1)
    items = [{"request_id": str(index), "text": "a"} for index in range(2)]
    lines = limited_caller.send_request("POST", "/v1/bulk", {"requests": items}).decode_lines()
    assert {line["request_id"]: line["status"] for line in lines} == {"0": "certified", "1": 429}
    response = limited_caller.submit_text("1")
    assert_problem(response, 429, "1 requests per minute")
    assert 1 < int(response.headers["Retry-After"]) <= 60
    assert_problem(limited_caller.read_reply("1"), 404)
    assert caller.submit_text(generate_id()).status == 200


def test_revocation_rejects_a_call_whose_body_is_still_arriving(shared_cluster):
    caller, api_key = create_caller(shared_cluster, "uploading")
    body = b'{"request_id": "late", "text": "a"}'
    with closing(caller.open_socket()) as connection:
        connection.sendall(caller.format_head("POST /v1/requests", {"Content-Length": len(body)}))
        shared_cluster.tenants.revoke_api_key(api_key)
        connection.sendall(body)
        assert_problem(read_response(connection), 401)


def test_concurrent_commands_keep_every_key(shared_cluster):
    with ThreadPoolExecutor(4) as executor:
        api_keys = list(executor.map(shared_cluster.tenants.create_api_key, ["concurrent"] * 4))
    [tenant] = [item for item in shared_cluster.tenants.list_tenants() if item.name == "concurrent"]
    assert {record.key_hash for record in tenant.keys} == set(map(hash_api_key, api_keys))
    assert set(map(parse_tenant_id, api_keys)) == {tenant.tenant_id}


def test_invalid_change_leaves_the_tenants_unchanged(shared_cluster):
    administrator = shared_cluster.tenants
    expected_tenants = administrator.list_tenants()
    for change_tenants, argument, options in (
        (administrator.create_api_key, "Not A Name", {}),
        (administrator.update_tenant, "local", {"requests_per_minute": 0}),
        (administrator.update_tenant, "local", {"default_model": "a" * 2**19}),
        (administrator.update_tenant, "unknown", {"requests_per_minute": 1}),
        (administrator.revoke_api_key, "unknown", {}),
    ):
        with pytest.raises(TenantsError):
            change_tenants(argument, **options)
    assert administrator.list_tenants() == expected_tenants


def test_retention_erases_only_that_tenants_requests(shared_cluster, caller):
    other_caller, _ = create_caller(shared_cluster, "retaining")
    request_id, options = generate_id(), list_operator_options(shared_cluster)
    assert [item.submit_text(request_id).status for item in (caller, other_caller)] == [200, 200]
    result = invoke_command("admin", "key", "retention", "retaining", "1s", *options)
    assert result.exit_code == 0, result.output
    wait_until(lambda: other_caller.read_reply(request_id).status == 410, timeout_s=60)
    assert caller.read_reply(request_id).status == 200


def test_expired_key_is_rejected_with_its_cause(shared_cluster):
    response = create_caller(shared_cluster, "expiring", lifetime_s=0)[0].read_reply("a")
    assert_problem(response, 401, "expired at")


def test_only_an_auditor_reads_request_keys(shared_cluster, caller):
    auditor, _ = create_caller(shared_cluster, "audit", is_auditor=True)
    request_id, first_round = generate_id(), caller.get_status()["round"]
    caller.submit_text(request_id)
    request_key = b64encode(
        compute_request_key(parse_tenant_id(shared_cluster.api_key), request_id)
    )
    readers = (Caller(shared_cluster.gateway_urls[0]), caller, auditor)
    pages = [
        reader.send_request("GET", f"/v1/log/rounds?first={first_round}") for reader in readers
    ]
    assert [request_key in page.body for page in pages] == [False, False, True]


@pytest.mark.parametrize("path", KEY_DEPENDENT_PATHS)
def test_invalid_key_is_not_served_as_anonymous(shared_cluster, path):
    url = shared_cluster.gateway_urls[0]
    assert Caller(url).send_request("GET", path).status == 200
    assert_problem(Caller(url, "invalid").send_request("GET", path), 401)


def test_export_with_the_key_of_no_auditor_stores_no_round(shared_cluster, tmp_path):
    def export_log(api_key):
        url = shared_cluster.gateway_urls[0]
        return asyncio.run(export_public_log(url, tmp_path, auditor_key=api_key))

    _, auditor_key = create_caller(shared_cluster, "unredacted", is_auditor=True)
    for api_key, status in (("invalid", 401), (shared_cluster.api_key, 403)):
        with pytest.raises(GatewayError, match=f"HTTP {status}"):
            export_log(api_key)
    assert not (tmp_path / "rounds").exists()
    assert export_log(auditor_key).round > 0


def test_head_response_has_no_body(caller):
    with closing(caller.open_socket()) as connection:
        connection.sendall(caller.format_head("HEAD /v1/operator/tenants", {"Connection": "close"}))
        with connection.makefile("rb") as stream:
            head, body = stream.read().split(b"\r\n\r\n", 1)
    assert (head.split()[1], body) == (b"200", b"")
