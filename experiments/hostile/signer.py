"""Runs an altered signer: `python -m experiments.hostile.signer CONFIG BEHAVIOR`.

`withhold` and `corrupt` give valid shares to the hostile gateway alone. Any other behavior names
a seeding of `designs.py`, which the signer then follows honestly with a quorum of 6 of 9.
"""

import sys
from pathlib import Path
from unittest.mock import patch

from experiments.hostile.designs import use_weak_design
from experiments.hostile.gateway import HOSTILE_GATEWAY_NAME
from venire.config import load_config
from venire.ledger.validation import verify_committees
from venire.protocol import bls
from venire.signer.config import SignerConfig
from venire.signer.main import run_signer
from venire.signer.signer import Signer


class WithholdingSigner(Signer):
    def _send_shares(self, peer):
        if peer.name == HOSTILE_GATEWAY_NAME:
            super()._send_shares(peer)


class CorruptingSigner(Signer):
    _is_colluder = True

    def _send_shares(self, peer):
        self._is_colluder = peer.name == HOSTILE_GATEWAY_NAME
        self._get_share.cache_clear()
        super()._send_shares(peer)
        self._is_colluder = True
        self._get_share.cache_clear()

    def _get_secret_share(self, share_key):
        if self._is_colluder:
            return super()._get_secret_share(share_key)
        return bls.generate_secret_key()


class WeakSigner(Signer):
    seeding = "beacon"

    def _submit_check(self, check):
        """The patches do not reach the verifier processes."""
        if check.function is not verify_committees:
            return super()._submit_check(check)
        verdict = self._loop.create_future()
        with use_weak_design(self.seeding, check.arguments[0], self.ledger):
            verdict.set_result(verify_committees(*check.arguments))
        return verdict


if __name__ == "__main__":
    config_path, behavior = sys.argv[1:]
    WeakSigner.seeding = behavior
    classes = {"withhold": WithholdingSigner, "corrupt": CorruptingSigner}
    with patch("venire.signer.main.Signer", classes.get(behavior, WeakSigner)):
        run_signer(load_config(SignerConfig, Path(config_path)))
