"""Everything that release 0.2.0 stored opens, and its records get the same verdicts and headers."""

import json
from functools import reduce
from operator import or_
from typing import get_args

import msgspec
import pytest

from tests.compatibility.schema import describe_type
from tests.compatibility.upgrade import GENESIS, check_upgrade
from tests.fixtures.archives import extract_version_2
from tests.support.signed_log import is_valid_entry
from tests.support.store import MemoryStore
from tests.system.helpers import (
    certify_clause,
    open_client,
    run_command,
)
from venire.client.errors import AuthenticationError, PrunedError
from venire.ledger.ledger import Ledger
from venire.protocol.certificate import decode_reply
from venire.protocol.entries import (
    ChangePolicy,
    Entry,
    LoggedEntry,
    Settle,
    Version2Entry,
    Version3ChangePolicy,
    Version3Settle,
    Version4Entry,
    decode_record,
)
from venire.protocol.policy import Genesis


class ReleasedLog(msgspec.Struct):
    genesis: Genesis
    records: list[bytes]
    verdicts: list[bool]
    header_hashes: list[bytes]
    signatures: list[bytes]


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return extract_version_2(tmp_path)


def test_released_entry_types_are_unchanged(directory):
    expected = json.loads((directory / "entry-schema.json").read_text())
    # Before version 4, a policy or a settlement is malformed unless these types decode it.
    replacements = {ChangePolicy: Version3ChangePolicy, Settle: Version3Settle}
    earlier_types = [replacements.get(item, item) for item in get_args(Version2Entry)]
    schema = json.dumps(describe_type(reduce(or_, earlier_types)))
    assert json.loads(schema.replace("Version3", "")) == expected
    current = describe_type(Version2Entry)
    assert (
        current | {name: expected[name] for name in ("ModelProfile", "Policy", "Evidence")}
        == expected
    )


def check_released_logs(path):
    decoded_types = set()
    for log in msgspec.msgpack.decode(path.read_bytes(), type=dict[str, ReleasedLog]).values():
        ledger, header_hashes = Ledger(log.genesis, MemoryStore()), []
        for position, record in enumerate(log.records, start=1):
            entry, payload = decode_record(record)
            decoded_types.add(type(entry))
            is_valid = is_valid_entry(ledger, entry)
            assert is_valid == log.verdicts[position - 1], entry
            if ledger.apply_entry(LoggedEntry(position, entry, is_valid), payload):
                signature = log.signatures[len(header_hashes)]
                ledger.tables.write_signature(ledger.header.round, signature, with_round=True)
                header_hashes.append(ledger.header.compute_hash())
        assert header_hashes == log.header_hashes
    return decoded_types


def test_records_get_the_verdicts_and_headers_of_the_release(directory):
    later_types = set(get_args(Entry)) - set(get_args(Version2Entry)) - set(get_args(Version4Entry))
    assert check_released_logs(directory / "logs.msgpack") >= later_types


def test_answers_and_export_verify(directory):
    assert "Verified 14 of 14" in run_command(f"verify answers.jsonl --log export {GENESIS}")
    assert "The audit passed: 149 rounds" in run_command(f"audit export {GENESIS}")


def check_stored_data(cluster, directory):
    stored_replies = list(
        map(decode_reply, (directory / "answers.jsonl").read_bytes().splitlines())
    )
    for url in cluster.gateway_urls:
        with open_client(cluster.config_path, url=url) as client:
            assert [client.get_reply(item.request_id) for item in stored_replies] == stored_replies
            for request_id in ("pruned/0", "batch/11"):
                with pytest.raises(PrunedError):
                    client.get_reply(request_id)
        certify_clause(cluster.config_path, url=url, api_key=(directory / "acme.key").read_text())
        with pytest.raises(AuthenticationError):
            api_key = (directory / "revoked.key").read_text()
            certify_clause(cluster.config_path, url=url, api_key=api_key)


def test_network_resumes_from_its_disks_and_backups_and_upgrades(directory, request):
    check_upgrade(directory, request, check_stored_data, rules_version=2)
