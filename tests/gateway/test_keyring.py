from hashlib import sha256

import pytest
from msgspec.structs import replace

from tests.support.keyrings import VersionedKeyring
from venire.config import ConfigError
from venire.protocol.limits import MAX_INPUT_SIZE_BYTES
from venire.protocol.merkle import MerkleTree
from venire.protocol.payloads import decode_itemized_payload, hash_items
from venire.protocol.requests import build_activation_tree, compute_input_commitment
from venire.tenancy import compression
from venire.tenancy.keyring import Keyring, UnreadablePayloadError
from venire.tenancy.secret_file import read_secrets, write_secrets

TEXTS = [b"", b"short", b"x" * MAX_INPUT_SIZE_BYTES]
TENANT_IDS = [b"a" * 16, b"b" * 16, b"a" * 16]
KEYS = SALTS = [bytes([index]) * 32 for index in range(3)]
OUTPUTS = [b"aaaa", b"bbbb", b"cccc"]


@pytest.mark.parametrize("rules_version", [1, 2])
def test_payloads_records_and_salts_of_an_old_generation_stay_valid(rules_version):
    keyring = VersionedKeyring(bytes(32), bytes, rules_version)
    request = {"request_key": KEYS[0], "text": b"text"}
    inputs = keyring.encrypt_inputs(TENANT_IDS, TEXTS)
    outputs = keyring.encrypt_outputs(KEYS, SALTS, OUTPUTS)
    record, record_key = keyring.encrypt_record(b"value"), keyring.derive_record_key(b"label")
    salt = keyring.derive_salt(**request)
    commitment = compute_input_commitment(salt=salt, text=b"text")

    keyring.add_secret(1, b"\x01" * 32)
    keyring.activate_generation(1)

    assert list(map(keyring.open_inputs(inputs).read_text, range(3))) == TEXTS
    opened = keyring.open_outputs(outputs, KEYS)
    assert list(map(opened.read_output, range(3))) == OUTPUTS
    expected = build_activation_tree(keyed_salts=[2 * key for key in KEYS], activations=OUTPUTS)
    assert MerkleTree(opened.leaves).root == expected.root
    assert keyring.decrypt_record(record) == b"value"
    assert keyring.derive_record_key(b"label") == record_key
    assert keyring.derive_salt(**request) != salt
    assert keyring.find_salt(**request, input_commitment=commitment) == salt
    assert keyring.find_salt(**request | {"text": b"other"}, input_commitment=commitment) is None


def test_old_secret_reads_nothing_of_a_new_generation():
    old, new = Keyring(bytes(32)), Keyring(bytes(32))
    new.add_secret(1, b"\x01" * 32)
    new.activate_generation(1)
    with pytest.raises(UnreadablePayloadError, match="generation=1"):
        old.open_inputs(new.encrypt_inputs(TENANT_IDS, TEXTS))
    old.add_secret(1, bytes(32))
    with pytest.raises(UnreadablePayloadError, match="cannot decrypt"):
        old.decrypt_record(new.encrypt_record(b"value"))


def test_erasing_an_item_keeps_the_others_and_the_items_hash():
    keyring = Keyring(bytes(32))
    payload = keyring.encrypt_inputs(TENANT_IDS, TEXTS)
    itemized = decode_itemized_payload(payload)
    erased = itemized.erase_items(0b010).erase_items(0b010).encode()
    opened = keyring.open_inputs(erased)
    assert itemized.items[1] not in erased
    assert hash_items(erased) == hash_items(payload) != b""
    assert opened.tenant_masks == {TENANT_IDS[0]: 0b101, TENANT_IDS[1]: 0b010}
    assert [opened.read_text(0), opened.read_text(2)] == TEXTS[::2]
    for index in (1, 3):
        with pytest.raises(UnreadablePayloadError):
            opened.read_text(index)


def test_every_other_change_of_a_payload_changes_the_items_hash():
    payload = Keyring(bytes(32)).encrypt_inputs(TENANT_IDS, TEXTS)
    itemized = decode_itemized_payload(payload).erase_items(0b011)
    first, second, third = itemized.items
    for changes in [
        {"preamble": b""},
        {"erased_bitmap": b"\x01"},
        {"erased_bitmap": b"\x07"},
        {"items": [first, second, third + b"x"]},
        {"items": [first + second, b"", third]},
        {"items": [first + second, third], "erased_bitmap": b"\x01"},
    ]:
        assert hash_items(replace(itemized, **changes).encode()) != hash_items(payload)


def test_only_one_complete_frame_of_a_known_codec_decodes():
    text = b"This Agreement shall be governed by the laws of Ohio. " * 3
    item = compression.compress_item(text)
    assert compression.decode_item(item) == text != item[1:]
    for invalid_item, cause in [
        (b"", "unknown codec"),
        (b"\x02" + item[1:], "unknown codec"),
        *((item[:size], "one complete") for size in range(1, len(item))),
        (item + item[1:], "one complete"),
        (compression.compress_item(bytes(MAX_INPUT_SIZE_BYTES + 1)), "exceeds"),
    ]:
        with pytest.raises(ValueError, match=cause):
            compression.decode_item(invalid_item)


def test_secret_file_of_version_1_is_read_and_an_unknown_version_is_rejected(tmp_path):
    path = tmp_path / "gateway.secret"
    path.write_bytes(KEYS[0] + KEYS[1])
    assert read_secrets(path) == KEYS[:2]
    write_secrets(path, KEYS)
    assert path.read_bytes() == b"venire gateway secret 2\n" + b"".join(KEYS)
    assert read_secrets(path) == KEYS
    for content, cause in [
        (path.read_bytes()[:64], "32 bytes per generation"),
        (b"venire gateway secret 3\n" + bytes(8), "unknown format version"),
    ]:
        path.write_bytes(content)
        with pytest.raises(ConfigError, match=cause):
            read_secrets(path)


def test_dictionary_of_stored_texts_is_unchanged():
    assert sha256(compression._DICTIONARY.as_bytes()).hexdigest().startswith("31bda37f3c6e09fc")
