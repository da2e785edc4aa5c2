"""The secrets that all gateways share: they derive salts, and encrypt payloads and records.

Each secret is a generation. Old generations stay readable, and the active one encrypts.
"""

import hmac
import secrets
import struct
from collections.abc import Callable, Sequence
from contextlib import ContextDecorator
from typing import Annotated, Final, NamedTuple, TypeAlias

import msgspec
import zstandard
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from venire.errors import VenireError
from venire.protocol.encoding import HASH_SIZE_BYTES, encode_tag
from venire.protocol.entries import Accept, Bind
from venire.protocol.limits import MAX_INPUT_SIZE_BYTES
from venire.protocol.payloads import (
    ItemizedPayload,
    decode_itemized_payload,
    decode_mask,
    encode_mask,
)
from venire.protocol.requests import (
    TENANT_ID_SIZE_BYTES,
    compute_activation_leaves,
    compute_input_commitment,
    split_activations,
)
from venire.tenancy.compression import compress_item, decode_item, encode_raw_item

SECRET_SIZE_BYTES: Final = 32

# A generation and random bytes, from which a key is derived. Each payload or record has its own
# key, so a counter is a safe nonce.
_KEY_PREFIX: Final = struct.Struct(">I16s")
_VERSION_1_KEY_PREFIX_SIZE_BYTES: Final = 33
_NONCE_SIZE_BYTES: Final = 12
_FINGERPRINT_SIZE_BYTES: Final = 8
# Item `index` uses the nonce `index + 1`.
_FIRST_NONCE: Final = bytes(_NONCE_SIZE_BYTES)

_ITEMS_DECODER: Final = msgspec.msgpack.Decoder(list[bytes])
_TENANTS_DECODER: Final = msgspec.msgpack.Decoder(dict[bytes, bytes])
_DECODING_ERRORS: Final = (
    InvalidTag,
    msgspec.DecodeError,
    IndexError,
    ValueError,
    struct.error,
    zstandard.ZstdError,
)

Month: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"^[0-9]{4}-[0-9]{2}$")]
# Beside the tenants' IDs, this key holds the month and the size of each text.
_BILLING_KEY: Final = b""
_TextSize: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=MAX_INPUT_SIZE_BYTES)]
_BILLING_DECODER: Final = msgspec.msgpack.Decoder(tuple[Month, list[_TextSize]])


class UnreadablePayloadError(VenireError):
    """A payload or record is malformed, or was not encrypted with one of this gateway's secrets."""


class OpenedInputs(NamedTuple):
    # By tenant ID, the bit mask of its requests. Rules version 1 records no tenant.
    tenant_masks: dict[bytes, int]
    read_text: Callable[[int], bytes]


class Billing(NamedTuple):
    month: str
    tenant_masks: dict[bytes, int]  # As in `OpenedInputs`. They are disjoint.
    text_sizes_bytes: list[int]


class OpenedOutputs(NamedTuple):
    leaves: list[bytes]  # Of the output tree, including those of erased outputs.
    read_output: Callable[[int], bytes]


class _Keys(NamedTuple):
    salt: bytes
    payload: bytes
    record: bytes


def compute_fingerprint(secret: bytes) -> bytes:
    """Return a public value that distinguishes `secret` from a corrupt or unrelated one."""
    return hmac.digest(secret, encode_tag("secret-fingerprint"), "sha256")[:_FINGERPRINT_SIZE_BYTES]


class Keyring:
    def __init__(
        self, secret: bytes, generate_bytes: Callable[[int], bytes] = secrets.token_bytes
    ) -> None:
        """`secret` is generation 0."""
        self.generate_bytes = generate_bytes
        self.active_generation = 0
        self.fingerprints: dict[int, bytes] = {}
        self._keys: dict[int, _Keys] = {}
        self.add_secret(0, secret)

    def add_secret(self, generation: int, secret: bytes) -> None:
        self.fingerprints[generation] = compute_fingerprint(secret)
        self._keys[generation] = _Keys(
            *(hmac.digest(secret, encode_tag(tag), "sha256") for tag in _Keys._fields)
        )

    def activate_generation(self, generation: int) -> None:
        if generation not in self._keys:
            raise ValueError(f"the keyring has no secret of {generation=}")
        self.active_generation = generation

    def derive_salt(self, *, request_key: bytes, text: bytes) -> bytes:
        return hmac.digest(self._keys[self.active_generation].salt, request_key + text, "sha256")

    def find_salt(
        self, *, request_key: bytes, text: bytes, input_commitment: bytes
    ) -> bytes | None:
        """Return the salt of any generation that opens `input_commitment` to `text`, or None."""
        for keys in reversed(self._keys.values()):
            salt = hmac.digest(keys.salt, request_key + text, "sha256")
            if compute_input_commitment(salt=salt, text=text) == input_commitment:
                return salt
        return None

    def derive_record_key(self, label: bytes) -> bytes:
        """Return the name of a shared record, which is equal in every generation."""
        return hmac.digest(self._keys[0].record, label, "sha256")

    def derive_tenant_key(self, tenant_id: bytes) -> bytes:
        """Return the key that tags a tenant's requests, and that its erasure voids."""
        return self.derive_record_key(b"tenant-key/" + tenant_id)

    def encrypt_record(self, plaintext: bytes) -> bytes:
        key_prefix, cipher = self._generate_cipher()
        return key_prefix + cipher.encrypt(_FIRST_NONCE, plaintext, b"record")

    def decrypt_record(self, record: bytes) -> bytes:
        with _TRANSLATED_ERRORS:
            cipher, ciphertext = self._split_key_prefix(record)
            return cipher.decrypt(_FIRST_NONCE, ciphertext, b"record")

    def encrypt_inputs(
        self,
        tenant_ids: Sequence[bytes],
        texts: Sequence[bytes],
        *,
        billing_month: str | None = None,
    ) -> bytes:
        """Return the payload of an `Accept`. `tenant_ids` is empty if the tenants are unknown."""
        tenants = _encode_tenants(tenant_ids, texts, billing_month)
        key_prefix, cipher = self._generate_cipher()
        preamble = key_prefix + cipher.encrypt(_FIRST_NONCE, tenants, None)
        return _encrypt_each_item(cipher, preamble, list(map(compress_item, texts)))

    def encrypt_billing(
        self, tenant_ids: Sequence[bytes], texts: Sequence[bytes], month: str
    ) -> bytes:
        """Return the `billing` of a `Bind`, whose payload has no `billing_month`."""
        return self.encrypt_record(_encode_tenants(tenant_ids, texts, month))

    def encrypt_outputs(
        self,
        request_keys: Sequence[bytes],
        salts: Sequence[bytes],
        outputs: Sequence[bytes],
    ) -> bytes:
        """Return the payload of a `Settle`."""
        return self.itemize_outputs(_compute_output_leaves(request_keys, salts, outputs), outputs)

    def itemize_outputs(self, leaves: Sequence[bytes], outputs: Sequence[bytes]) -> bytes:
        """A leaf hides its output behind the salt, so `leaves` need no encryption."""
        key_prefix, cipher = self._generate_cipher()
        items = list(map(encode_raw_item, outputs))
        return _encrypt_each_item(cipher, b"".join((key_prefix, *leaves)), items)

    def open_inputs(self, payload: bytes) -> OpenedInputs:
        with _TRANSLATED_ERRORS:
            if (itemized := decode_itemized_payload(payload)) is None:
                return OpenedInputs({}, _TRANSLATED_ERRORS(self.decrypt_items(payload).__getitem__))
            cipher, plaintext = self._decrypt_preamble(itemized)
            bitmaps = _TENANTS_DECODER.decode(plaintext)
        masks = {
            tenant_id: decode_mask(bitmap) % 2 ** len(itemized.items)
            for tenant_id, bitmap in bitmaps.items()
            if tenant_id != _BILLING_KEY
        }
        return OpenedInputs(masks, lambda index: _decrypt_item(cipher, itemized, index))

    def read_billing(self, entry: Accept, payload: bytes) -> Billing:
        """Raise UnreadablePayloadError also without a billing month. A `Bind` needs no payload."""
        request_count = len(entry.request_keys)
        with _TRANSLATED_ERRORS:
            if isinstance(entry, Bind):
                plaintext = self.decrypt_record(entry.billing)
            elif itemized := decode_itemized_payload(payload):
                _, plaintext = self._decrypt_preamble(itemized)
            else:
                plaintext = self.decrypt_items(payload)[request_count]
            bitmaps = _TENANTS_DECODER.decode(plaintext)
            month, sizes_bytes = _BILLING_DECODER.decode(bitmaps.pop(_BILLING_KEY, b""))
            if len(sizes_bytes) != request_count:
                raise ValueError(f"{len(sizes_bytes)} sizes differ from {request_count=}")
            masks, remaining_mask = {}, 2**request_count - 1
            for tenant_id, bitmap in bitmaps.items():
                if len(tenant_id) != TENANT_ID_SIZE_BYTES:
                    raise ValueError(f"a tenant ID has {len(tenant_id)} bytes")
                masks[tenant_id] = decode_mask(bitmap) & remaining_mask
                remaining_mask ^= masks[tenant_id]
        return Billing(month, masks, sizes_bytes)

    def open_outputs(self, payload: bytes, request_keys: Sequence[bytes]) -> OpenedOutputs:
        with _TRANSLATED_ERRORS:
            if (itemized := decode_itemized_payload(payload)) is None:
                data, *salts = self.decrypt_items(payload)
                outputs = split_activations(data, len(request_keys))
                leaves = _compute_output_leaves(request_keys, salts, outputs)
                return OpenedOutputs(leaves, _TRANSLATED_ERRORS(outputs.__getitem__))
            cipher, data = self._split_key_prefix(itemized.preamble)
        leaves = [
            data[start : start + HASH_SIZE_BYTES] for start in range(0, len(data), HASH_SIZE_BYTES)
        ]
        return OpenedOutputs(leaves, lambda index: _decrypt_item(cipher, itemized, index))

    def decrypt_items(self, payload: bytes) -> list[bytes]:
        """Open a payload of rules version 1, which is one ciphertext under generation 0."""
        cipher = self._create_cipher(0, payload[:_VERSION_1_KEY_PREFIX_SIZE_BYTES])
        with _TRANSLATED_ERRORS:
            return _ITEMS_DECODER.decode(
                cipher.decrypt(_FIRST_NONCE, payload[_VERSION_1_KEY_PREFIX_SIZE_BYTES:], None)
            )

    def _decrypt_preamble(self, payload: ItemizedPayload) -> tuple[AESGCM, bytes]:
        cipher, ciphertext = self._split_key_prefix(payload.preamble)
        return cipher, cipher.decrypt(_FIRST_NONCE, ciphertext, None)

    def _generate_cipher(self) -> tuple[bytes, AESGCM]:
        key_prefix = _KEY_PREFIX.pack(self.active_generation, self.generate_bytes(16))
        return key_prefix, self._create_cipher(self.active_generation, key_prefix)

    def _split_key_prefix(self, data: bytes) -> tuple[AESGCM, bytes]:
        generation, _ = _KEY_PREFIX.unpack_from(data)
        if generation not in self._keys:
            raise UnreadablePayloadError(f"this gateway has no secret of {generation=}")
        return self._create_cipher(generation, data[: _KEY_PREFIX.size]), data[_KEY_PREFIX.size :]

    def _create_cipher(self, generation: int, key_prefix: bytes) -> AESGCM:
        return AESGCM(hmac.digest(self._keys[generation].payload, key_prefix, "sha256"))


class _TranslatedErrors(ContextDecorator):
    """Raises UnreadablePayloadError in place of the error of a cipher or a decoder."""

    def __enter__(self) -> None:
        pass

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        if isinstance(error, _DECODING_ERRORS):
            raise UnreadablePayloadError(
                "cannot decrypt a log payload; every gateway needs the same secret file"
            ) from error


_TRANSLATED_ERRORS: Final = _TranslatedErrors()


def _encode_tenants(
    tenant_ids: Sequence[bytes], texts: Sequence[bytes], billing_month: str | None
) -> bytes:
    masks = dict.fromkeys(tenant_ids, 0)
    for index, tenant_id in enumerate(tenant_ids):
        masks[tenant_id] |= 1 << index
    fields = {key: encode_mask(mask) for key, mask in masks.items()}
    if billing_month:
        fields[_BILLING_KEY] = msgspec.msgpack.encode((billing_month, list(map(len, texts))))
    return msgspec.msgpack.encode(fields)


def _compute_output_leaves(
    request_keys: Sequence[bytes], salts: Sequence[bytes], outputs: Sequence[bytes]
) -> list[bytes]:
    keyed_salts = [key + salt for key, salt in zip(request_keys, salts, strict=True)]
    return compute_activation_leaves(keyed_salts=keyed_salts, activations=outputs)


def _encrypt_each_item(cipher: AESGCM, preamble: bytes, items: Sequence[bytes]) -> bytes:
    ciphertexts = [
        cipher.encrypt(number.to_bytes(_NONCE_SIZE_BYTES), item, None)
        for number, item in enumerate(items, start=1)
    ]
    return ItemizedPayload(preamble, ciphertexts).encode()


def _decrypt_item(cipher: AESGCM, payload: ItemizedPayload, index: int) -> bytes:
    with _TRANSLATED_ERRORS:
        item = cipher.decrypt((index + 1).to_bytes(_NONCE_SIZE_BYTES), payload.items[index], None)
        return decode_item(item)
