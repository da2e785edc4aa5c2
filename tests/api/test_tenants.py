from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.api.harness import Caller, assert_problem, generate_id
from tests.support.commands import invoke_command
from tests.support.waiting import wait_until
from venire.gateway import tenants
from venire.protocol.api import parse_tenant_id
from venire.protocol.requests import compute_request_key


def is_authenticated(caller):
    return caller.send_request("POST", "/v1/requests", b"").status not in (401, 503)


def create_caller(cluster, tenant_name, **options):
    api_key = tenants.create_api_key(cluster.layout.tenants_path, tenant_name, **options)
    caller = Caller(cluster.gateway_urls[0], api_key)
    wait_until(lambda: is_authenticated(caller), timeout_s=60)
    return caller, api_key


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
    assert_problem(other_caller.send_request("DELETE", f"/v1/requests/{request_id}"), 404)
    assert other_caller.submit_text(request_id, "Its own clause.").status == 200
    assert caller.read_reply(request_id).body == body


def test_rotated_key_keeps_the_tenants_requests(shared_cluster):
    old_caller, old_key = create_caller(shared_cluster, "rotating")
    body = old_caller.submit_text("kept").body
    new_caller, _ = create_caller(shared_cluster, "rotating")
    tenants.revoke_api_key(shared_cluster.layout.tenants_path, old_key)
    wait_until(lambda: not is_authenticated(old_caller), timeout_s=60)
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


def test_concurrent_edits_keep_every_key_and_store_none(tmp_path):
    path = tmp_path / "tenants.json"
    with ThreadPoolExecutor(8) as executor:
        api_keys = list(executor.map(tenants.create_api_key, [path] * 8, ["acme"] * 8))
    [tenant] = tenants.list_tenants(path)
    assert {record.key_hash for record in tenant.keys} == set(map(tenants.hash_api_key, api_keys))
    assert set(map(parse_tenant_id, api_keys)) == {tenant.tenant_id}
    assert not any(api_key[-32:] in path.read_text() for api_key in api_keys)
    assert path.stat().st_mode & 0o777 == 0o600


def test_invalid_edit_leaves_the_file_unchanged(tmp_path):
    path = tmp_path / "tenants.json"
    tenants.create_api_key(path, "acme")
    content = path.read_bytes()
    for edit_file, argument, options in (
        (tenants.create_api_key, "Not A Name", {}),
        (tenants.update_tenant, "acme", {"requests_per_minute": 0}),
        (tenants.update_tenant, "unknown", {"requests_per_minute": 1}),
        (tenants.revoke_api_key, "unknown", {}),
    ):
        with pytest.raises(tenants.TenantsError):
            edit_file(path, argument, **options)
    assert path.read_bytes() == content


def test_retention_erases_only_that_tenants_requests(shared_cluster, caller):
    other_caller, _ = create_caller(shared_cluster, "retaining")
    request_id, path = generate_id(), shared_cluster.layout.tenants_path
    assert [item.submit_text(request_id).status for item in (caller, other_caller)] == [200, 200]
    result = invoke_command("admin", "key", "retention", "retaining", "1s", "--tenants", str(path))
    assert result.exit_code == 0, result.output
    wait_until(lambda: other_caller.read_reply(request_id).status == 410, timeout_s=60)
    assert caller.read_reply(request_id).status == 200


def test_expired_key_is_rejected_with_its_cause(shared_cluster):
    expired_key = tenants.create_api_key(
        shared_cluster.layout.tenants_path, "expiring", lifetime_s=0
    )
    create_caller(shared_cluster, "expiring", lifetime_s=3600)
    response = Caller(shared_cluster.gateway_urls[0], expired_key).read_reply("a")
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
