"""Every secret of one network, derived from a seed, and the entries that they sign."""

from random import Random
from typing import NamedTuple

from venire.protocol import authorization, bls, ed25519
from venire.protocol.entries import ClockReading, Join
from venire.protocol.limits import RULES_VERSION
from venire.protocol.policy import GatewaySpec, Genesis, Policy, SignerSpec
from venire.protocol.threshold import compute_threshold

START_TIME_MS = 1_800_000_000_000


class NodeKeys(NamedTuple):
    secret_key: int
    public_key: bytes
    join: Join
    invite_secret: bytes


class NetworkKeys:
    def __init__(
        self,
        manifest,
        *,
        planned_size,
        seed=0,
        gateway_count=3,
        light_gateway_count=0,
        **policy_fields,
    ):
        self.random = Random(f"keys-{seed}")
        self.operator_secret = self.random.randbytes(32)
        self.gateway_secret = self.random.randbytes(32)
        self.clock_secrets = [self.random.randbytes(32) for _ in range(5)]
        coefficients = [self.generate_scalar() for _ in range(compute_threshold(5))]
        self.beacon_secret = coefficients[0]
        self.shares = [
            sum(value * x**power for power, value in enumerate(coefficients)) % bls.GROUP_ORDER
            for x in range(1, 6)
        ]
        signers = tuple(
            SignerSpec(
                f"signer-{index}",
                f"signer-{index}.invalid:1",
                ed25519.derive_public_key(self.clock_secrets[index]),
                bls.derive_public_key(share),
            )
            for index, share in enumerate(self.shares)
        )
        names = [f"gateway-{index}" for index in range(gateway_count + light_gateway_count)]
        gateways = tuple(
            GatewaySpec(name, f"{name}.invalid:1", f"{name}.invalid:2", index < gateway_count)
            for index, name in enumerate(names)
        )
        fields = {"models": (manifest,), "signers": signers, "gateways": gateways, **policy_fields}
        fields.setdefault("rules_version", RULES_VERSION)
        self.genesis = Genesis(
            version=1,
            beacon_key=bls.derive_public_key(self.beacon_secret),
            operator_key=ed25519.derive_public_key(self.operator_secret),
            policy=Policy(sequence=0, planned_size=planned_size, **fields),
        )
        self.network_id = self.genesis.compute_network_id()
        self.model_id = manifest.compute_model_id()
        self.nodes = {}

    def generate_scalar(self):
        return self.random.randrange(1, bls.GROUP_ORDER)

    def create_node(self, *, expiry_ms=2**52, secret_key=None, replaced=None):
        secret_key, invite_secret = secret_key or self.generate_scalar(), self.random.randbytes(32)
        invite = authorization.sign_invite(
            ed25519.derive_public_key(invite_secret),
            expiry_ms=expiry_ms,
            network_id=self.network_id,
            operator_secret=self.operator_secret,
            replaced_key=replaced and replaced.join.invite.invite_key,
        )
        return self.create_holder(invite, invite_secret, secret_key)

    def create_holder(self, invite, invite_secret, secret_key):
        join = authorization.sign_join(
            secret_key, invite, network_id=self.network_id, invite_secret=invite_secret
        )
        node = NodeKeys(secret_key, join.public_key, join, invite_secret)
        self.nodes[node.public_key] = node
        return node

    def sign_tick(self, signer_index, *, round_number, time_ms):
        return authorization.sign_tick(
            ClockReading(round=round_number, time_ms=time_ms),
            network_id=self.network_id,
            clock_secret=self.clock_secrets[signer_index],
        )

    def sign_leave(self, node, use_count=0):
        return authorization.sign_leave(
            node.secret_key, network_id=self.network_id, use_count=use_count
        )

    def sign_rejoin(self, node, use_count):
        return authorization.sign_rejoin(
            node.secret_key, node.join, network_id=self.network_id, use_count=use_count
        )

    def sign_issue(self, nodes):
        invites = [node.join.invite for node in nodes]
        return authorization.sign_issue(
            invites, network_id=self.network_id, operator_secret=self.operator_secret
        )

    def sign_revocation(self, node):
        return authorization.sign_revocation(
            node.join.invite.invite_key,
            network_id=self.network_id,
            operator_secret=self.operator_secret,
        )

    def sign_policy(self, policy):
        return authorization.sign_policy(
            policy, network_id=self.network_id, operator_secret=self.operator_secret
        )
