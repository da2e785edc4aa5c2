"""Writes the payloads of rules version 1, which the product only reads."""

import msgspec

from venire.protocol.payloads import encode_mask
from venire.tenancy.keyring import Keyring


def encrypt_items(keyring, items):
    """Return one ciphertext under generation 0."""
    key_prefix = b"\x01" + keyring.generate_bytes(32)
    cipher = keyring._create_cipher(0, key_prefix)
    return key_prefix + cipher.encrypt(bytes(12), msgspec.msgpack.encode(items), None)


class VersionedKeyring(Keyring):
    """Encrypts as release 0.4.0 did under `rules_version`."""

    def __init__(self, secret, generate_bytes, rules_version):
        super().__init__(secret, generate_bytes)
        self.rules_version = rules_version

    def encrypt_inputs(self, tenant_ids, texts, *, billing_month=None):
        if self.rules_version > 1:
            return super().encrypt_inputs(tenant_ids, texts, billing_month=billing_month)
        if billing_month is None:
            return encrypt_items(self, texts)
        fields = {
            key: encode_mask(sum((item == key) << index for index, item in enumerate(tenant_ids)))
            for key in tenant_ids
        }
        fields[b""] = msgspec.msgpack.encode((billing_month, list(map(len, texts))))
        return encrypt_items(self, [*texts, msgspec.msgpack.encode(fields)])

    def encrypt_outputs(self, request_keys, salts, outputs):
        if self.rules_version > 1:
            return super().encrypt_outputs(request_keys, salts, outputs)
        return encrypt_items(self, [b"".join(outputs), *salts])
