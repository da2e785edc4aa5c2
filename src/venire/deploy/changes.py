"""Signed changes to a running network.

A signature cannot be withdrawn, so each change is checked before it is signed.
"""

import secrets
import time
from base64 import b64encode
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from hashlib import sha256
from pathlib import Path
from typing import Any, Final

import msgspec
from msgspec.structs import asdict, replace

from venire.client.errors import ConflictError
from venire.clock import MAX_ROUND_TIME_LAG_MS
from venire.deploy.ceremony import Ceremony
from venire.deploy.errors import DeploymentError
from venire.deploy.history_copies import check_history_copies
from venire.deploy.invites import issue_invites
from venire.deploy.keyrings import load_checked_keyring
from venire.deploy.network import RemoteNetwork
from venire.deploy.operator import OperatorDirectory, build_policy
from venire.deploy.rotation import rotate_gateway_secret
from venire.deploy.tenants import TenantAdministrator
from venire.feed.upgrades import OLD_RULES_DETAIL, has_old_rules
from venire.files import sync_directory, write_file_atomically
from venire.model.committee_span import get_default_span
from venire.protocol import ed25519
from venire.protocol.api import GatewayStatus
from venire.protocol.authorization import sign_invite, sign_issue, sign_policy, sign_revocation
from venire.protocol.entries import MAX_ISSUED_INVITE_COUNT
from venire.protocol.invitation import decode_invitation
from venire.protocol.limits import RULES_VERSION
from venire.protocol.manifest import ModelManifest
from venire.protocol.policy import GatewaySpec, ModelSettings, Policy
from venire.protocol.threshold import compute_threshold
from venire.runtime import split_chunks

# A fifth of the roster may be dishonest, and a few nodes are always absent.
_MIN_MODEL_SHARE: Final = 0.75

_KEY_SET_POLL_INTERVAL_S: Final = 2.0


class Administrator:
    """Each policy change returns the new policy once it is in force."""

    def __init__(self, operator: OperatorDirectory, network: RemoteNetwork) -> None:
        self.operator = operator
        self.network = network

    @property
    def _operator_secret(self) -> bytes:
        return self.operator.read_keys().operator_secret

    @property
    def tenants(self) -> TenantAdministrator:
        return TenantAdministrator(self.operator, self.network)

    def fetch_upgraded_policy(self) -> Policy:
        """Return the policy, or raise DeploymentError if its rules version is 1."""
        if has_old_rules(policy := self.network.fetch_policy()):
            raise DeploymentError(OLD_RULES_DETAIL)
        return policy

    @contextmanager
    def issue_invites(
        self, count: int, *, validity_s: float, replaced_invites: Sequence[str] = ()
    ) -> Iterator[Iterator[str]]:
        """Provide each invite once the log has given it an index.

        Until the block completes, the invites are on disk, and an equal call provides the same,
        except those that have been revoked since.
        """
        policy = self.fetch_upgraded_policy()
        replaced_keys = list(map(self._decode_invite_key, replaced_invites))
        if len(set(replaced_keys)) < len(replaced_keys):
            raise DeploymentError("an invite is listed twice")
        # An invite that was stored before a rotation of the operator key may have leaked with it.
        arguments = msgspec.msgpack.encode([count, validity_s, replaced_keys, policy.operator_key])
        path = self.operator.pending_invites_directory / f"{sha256(arguments).hexdigest()}.txt"
        invites = path.read_text().split() if path.exists() else []
        if not invites or decode_invitation(invites[0]).invite.expiry_ms < time.time() * 1000:
            invites = issue_invites(
                self.operator,
                policy,
                count=count,
                validity_s=validity_s,
                replaced_keys=replaced_keys,
            )
            write_file_atomically(path, "\n".join(invites).encode())
        marker_paths = path.parent.glob("*.ended")
        ended_keys = {bytes.fromhex(item.name.partition(".")[0]) for item in marker_paths}
        ended_invites = {
            invite
            for invite in (invites if ended_keys else ())
            if decode_invitation(invite).invite.invite_key in ended_keys
        }
        logged_invites = self._log_invites(invites, path)
        try:
            yield (invite for invite in logged_invites if invite not in ended_invites)
        except ConflictError:
            path.unlink()
            raise
        path.unlink()
        sync_directory(path.parent)  # Otherwise a later call could provide delivered invites.
        if ended_invites:
            raise DeploymentError(
                f"{len(ended_invites)} of the interrupted command's {len(invites)} invites have "
                "been revoked or reissued since, and are omitted; issue others in their place"
            )

    @contextmanager
    def _mark_ended_invites(
        self, invite_keys: Sequence[bytes], *, excluded_path: Path | None = None
    ) -> Iterator[None]:
        """Mark invites that an interrupted command may have stored, unless the block is refused.

        Each call has its own files, so it needs no lock.
        """
        directory, call_id = self.operator.pending_invites_directory, secrets.token_hex(8)
        keys = invite_keys if set(directory.glob("*.txt")) - {excluded_path} else ()
        paths = [directory / f"{key.hex()}.{call_id}.ended" for key in keys]
        for path in paths:
            write_file_atomically(path, b"")
        try:
            yield
        except ConflictError:
            for path in paths:
                path.unlink()
            raise

    def _log_invites(self, invites: Sequence[str], pending_path: Path) -> Iterator[str]:
        for chunk in split_chunks(invites, MAX_ISSUED_INVITE_COUNT):
            entry = sign_issue(
                [decode_invitation(invite).invite for invite in chunk],
                network_id=self.network.network_id,
                operator_secret=self._operator_secret,
            )
            with self._mark_ended_invites(entry.replaced_keys, excluded_path=pending_path):
                self.network.submit_entry(entry)
            yield from chunk

    def _decode_invite_key(self, invite: str) -> bytes:
        """`invite` may also be its key as the public log writes it."""
        with suppress(msgspec.ValidationError):
            return self._require_logged_key(msgspec.convert(invite, ed25519.Key))
        invitation = decode_invitation(invite)
        if invitation.network_id != self.network.network_id:
            raise DeploymentError("the invite is for another network")
        if ed25519.derive_public_key(invitation.invite_secret) != invitation.invite.invite_key:
            raise DeploymentError("the invite is altered: its key is not that of its secret")
        return invitation.invite.invite_key

    def _require_logged_key(self, invite_key: bytes) -> bytes:
        """The ledger ends any key, even a mistyped one, because an invite may not be logged yet.

        Gateways confirm an `Issue` of a known key without an append, and reject an expired one.
        """
        network_id, secret = self.network.network_id, self._operator_secret
        invite = sign_invite(invite_key, expiry_ms=0, network_id=network_id, operator_secret=secret)
        entry = sign_issue([invite], network_id=network_id, operator_secret=secret)
        if not self.network.is_applied_entry(entry):
            raise DeploymentError(
                f"the log has no invite with the key {b64encode(invite_key).decode()}; check the "
                "key, or pass the whole invite"
            )
        return invite_key

    def upgrade_rules(
        self,
        *,
        issued_invite_count: int | None = None,
        report_progress: Callable[[str], None] = lambda message: None,
    ) -> Policy:
        """Start RULES_VERSION, if every log member, signer and gateway runs and supports it.

        Nothing is signed before each replica has filled its key set from its history, so an
        interrupted wait leaves no policy that a gateway could append.
        """
        policy = self.network.fetch_policy()
        if policy.rules_version >= RULES_VERSION:
            return policy
        if policy.rules_version == 1 and issued_invite_count is None:
            raise DeploymentError(
                "rules version 1 did not log unused invites; pass their total as --issued-invites"
            )
        while True:
            statuses = self._fetch_upgraded_statuses(policy)
            percents = {
                name: percent
                for status in statuses
                for name, percent in status.key_set_fill_percents.items()
            }
            if not percents:
                break
            shares = ", ".join(f"{name} {percent}%" for name, percent in sorted(percents.items()))
            report_progress(f"waiting for these replicas to fill their key sets: {shares}")
            time.sleep(_KEY_SET_POLL_INTERVAL_S)
        member_count = max(status.member_count for status in statuses)
        planned_size = max(policy.planned_size, issued_invite_count or 0)
        if planned_size > max(2 * member_count, policy.planned_size):
            raise DeploymentError(
                f"counting {issued_invite_count} invites beside {member_count} members "
                f"would stop all answers. Pass at most {2 * member_count}, and only if a fifth "
                "of that number covers the dishonest holders"
            )
        return self.change_policy(policy, rules_version=RULES_VERSION, planned_size=planned_size)

    def _fetch_upgraded_statuses(self, policy: Policy) -> list[GatewayStatus]:
        """Raise DeploymentError unless they show that every role supports RULES_VERSION."""
        statuses = self.network.fetch_statuses()
        reports = [status.replica_rules_versions for status in statuses]
        causes = []
        for name in [spec.name for spec in policy.signers] + [
            spec.name for spec in policy.gateways
        ]:
            versions = [report[name] for report in reports if name in report]
            if not versions:
                causes.append(f"no upgraded gateway reaches {name}")
            elif min(versions) < RULES_VERSION:
                causes.append(f"{name} supports only version {min(versions)}")
        # The signers of an old log member would cut other rounds, so they stop.
        log_errors = [status.roles["log_members"].errors for status in statuses]
        if all(any(errors.values()) for errors in log_errors):
            causes += sorted(
                {f"{name}: {error}" for item in log_errors for name, error in item.items() if error}
            )
        if causes:
            raise DeploymentError(
                f"cannot start rules version {RULES_VERSION}: {'; '.join(causes)}. "
                "Upgrade and start every log member, signer and gateway first."
            )
        return statuses

    def change_model_settings(self, model_id: str | None, **changes: Any) -> Policy:
        """Set fields of `ModelSettings`, for the default model if `model_id` is None."""
        policy = self.network.fetch_policy()
        manifest = _find_manifest(policy, model_id) if model_id else policy.models[0]
        previous = policy.get_model_settings(manifest.compute_model_id())
        changed = replace(previous, **changes)
        if previous.name not in (None, changed.name):
            self._require_no_tenant_default(policy, previous.name)
        return self.change_policy(policy, model_settings=_merge_settings(policy, changed))

    def revoke_invite(self, invite: str) -> None:
        invite_key = self._decode_invite_key(invite)
        entry = sign_revocation(
            invite_key, network_id=self.network.network_id, operator_secret=self._operator_secret
        )
        with self._mark_ended_invites([invite_key]):
            self.network.submit_entry(entry)

    def revoke_certificates(self, *, role: str, name: str) -> None:
        crl_pem = self.operator.issue_revocations(role=role, name=name)
        if not crl_pem:
            raise DeploymentError(f"the operator's directory has no certificate of {role} {name}")
        # A gateway cannot be relied on to forward its own revocation.
        if not self.network.submit_revocations(crl_pem) - {name}:
            raise DeploymentError(
                f"no other gateway stored the revocation; repeat it with "
                f"`venire admin certificate revoke --role {role} --name {name}`"
            )

    def revoke_removed_process(self, *, role: str, name: str) -> None:
        """Like `revoke_certificates`, but a new CA may have ended all of them already."""
        is_known = self.operator.is_known_process(role=role, name=name)
        if not is_known or self.operator.issue_revocations(role=role, name=name):
            self.revoke_certificates(role=role, name=name)

    def set_planned_size(self, planned_size: int) -> Policy:
        policy = self.network.fetch_policy()
        member_count = min(status.member_count for status in self.network.fetch_statuses())
        if planned_size > max(2 * member_count, policy.planned_size):
            raise DeploymentError(
                f"{planned_size=} would stop all answers: committees are drawn only from a roster "
                f"of at least half that size, and there are {member_count} members"
            )
        return self.change_policy(policy, planned_size=planned_size)

    def add_gateway(self, spec: GatewaySpec) -> Policy:
        """List `spec`, in place of any gateway of the same name."""
        policy = self.network.fetch_policy()
        gateways = {gateway.name: gateway for gateway in (*policy.gateways, spec)}
        return self.change_policy(policy, gateways=tuple(gateways.values()))

    def retire_gateway(self, *names: str) -> Policy:
        """If an interrupted call has unlisted a gateway, complete the other steps.

        All are unlisted before the secret is rotated, so none of them receives the new one.
        """
        policy = self.fetch_upgraded_policy()
        gateways = {gateway.name: gateway for gateway in policy.gateways}
        for name in names:
            if not (name in gateways or self.operator.is_known_process(role="gateway", name=name)):
                raise DeploymentError(f"{name=} is not one of the gateways: {', '.join(gateways)}")
        is_listed = not gateways.keys().isdisjoint(names)
        gateways = {name: spec for name, spec in gateways.items() if name not in names}
        statuses = self.network.fetch_statuses()
        if is_listed and not any(
            status.name in gateways
            and gateways[status.name].has_ledger
            and status.is_ready
            and 2 * status.serving_node_count >= status.roster_size
            for status in statuses
        ):
            raise DeploymentError(
                f"no gateway other than {', '.join(names)} is ready with a ledger and half of the "
                "nodes"
            )
        if is_listed:  # Otherwise the rotation could fail after the policy has changed.
            load_checked_keyring(self.operator.gateway_secret_path, self.network, policy)
        policy = self.change_policy(policy, gateways=tuple(gateways.values()))
        for name in names:
            self.revoke_removed_process(role="gateway", name=name)
        return rotate_gateway_secret(self)

    def replace_signers(self, ceremony: Ceremony, *, is_forced: bool = False) -> Policy:
        policy, transcript = self.network.fetch_policy(), ceremony.read_confirmed_transcript()
        if transcript.signers == policy.signers:
            return self._revoke_removed_signers(ceremony)
        resharing = ceremony.read_plan().resharing
        # The shares of an earlier ceremony may have been deleted.
        if resharing is None or resharing.signers != policy.signers:
            raise DeploymentError("the ceremony does not reshare the shares that are in force")
        live_names = {name for item in self.network.fetch_statuses() for name in item.live_peers}
        # The gateways reach a signer only at the address that the present policy lists.
        listed = {(spec.name, spec.clock_key, spec.peer_address) for spec in policy.signers}
        live_count = sum(
            spec.name in live_names and (spec.name, spec.clock_key, spec.peer_address) in listed
            for spec in transcript.signers
        )
        threshold = compute_threshold(len(transcript.signers))
        if live_count < threshold and not is_forced:
            raise DeploymentError(
                f"only {live_count} of the new signers are known to be running at their new "
                f"addresses, and the beacon needs {threshold}. Start the others, then pass --force."
            )
        self.change_policy(policy, signers=transcript.signers)
        return self._revoke_removed_signers(ceremony)

    def _revoke_removed_signers(self, ceremony: Ceremony) -> Policy:
        policy, resharing = self.network.fetch_durable_policy(), ceremony.read_plan().resharing
        for spec in resharing.signers if resharing else ():
            if all(spec.name != signer.name for signer in policy.signers):
                self.revoke_removed_process(role="signer", name=spec.name)
        return policy

    def add_model(self, manifest: ModelManifest, *, span: int | None = None) -> Policy:
        """Without `span`, a listed model keeps its own, and another gets its default."""
        policy, model_id = self.network.fetch_policy(), manifest.compute_model_id().hex()
        if manifest.has_windows and policy.rules_version < 4:
            raise DeploymentError(
                f"the model needs rules version 4, but the network has {policy.rules_version}; "
                "see `venire admin policy upgrade --help`"
            )
        for status in self._fetch_all_statuses(policy):
            if model_id not in status.installed_model_ids:
                raise DeploymentError(
                    f"{status.name} lacks model {model_id}; run `venire admin model install` there"
                )
        if span is None and manifest not in policy.models:
            span = get_default_span(manifest)
        models, settings = tuple(dict.fromkeys((*policy.models, manifest))), policy.model_settings
        previous = policy.get_model_settings(manifest.compute_model_id())
        if span not in (None, previous.segments_per_committee):
            settings = _merge_settings(policy, replace(previous, segments_per_committee=span))
        return self.change_policy(policy, models=models, model_settings=settings)

    def set_default_model(self, model_id: str) -> Policy:
        policy = self.network.fetch_policy()
        manifest = _find_manifest(policy, model_id)
        for status in self._fetch_all_statuses(policy):
            node_count = status.model_node_counts.get(model_id, 0)
            if node_count < _MIN_MODEL_SHARE * status.roster_size:
                raise DeploymentError(
                    f"{node_count} of {status.roster_size} nodes have the model at {status.name}, "
                    f"expected at least {_MIN_MODEL_SHARE:.0%}; wait for their downloads"
                )
        return self.change_policy(policy, models=tuple(dict.fromkeys((manifest, *policy.models))))

    def retire_model(self, model_id: str) -> Policy:
        policy = self.network.fetch_policy()
        is_listed = any(item.compute_model_id().hex() == model_id for item in policy.models)
        if not is_listed and self._count_pending_requests(model_id):
            raise DeploymentError(
                "an interrupted command has unlisted the model while requests are pending on it; "
                "run `venire admin model add` before their deadlines"
            )
        manifest = _find_manifest(policy, model_id)
        if manifest == policy.models[0]:
            raise DeploymentError(f"model {model_id} is the default; make another the default")
        self._require_no_tenant_default(
            policy, model_id, policy.get_model_name(bytes.fromhex(model_id))
        )
        if pending_count := self._count_pending_requests(model_id):
            raise DeploymentError(f"{pending_count} pending requests are bound to the model")
        models = tuple(model for model in policy.models if model != manifest)
        settings = tuple(item for item in policy.model_settings if item.model_id.hex() != model_id)
        changed = self.change_policy(policy, models=models, model_settings=settings)
        # Gateways have bound requests to the model until now, and only a listed model settles them.
        if pending_count := self._count_pending_requests(model_id):
            self.change_policy(changed, models=policy.models, model_settings=policy.model_settings)
            raise DeploymentError(
                f"{pending_count} requests were bound to the model during the change, so it is "
                "listed again; repeat the command once no client selects it"
            )
        return changed

    def _count_pending_requests(self, model_id: str) -> int:
        statuses = self.network.fetch_statuses()
        return max(status.model_pending_counts.get(model_id, 0) for status in statuses)

    def _require_no_tenant_default(self, policy: Policy, *references: str | None) -> None:
        """`references` are the names and IDs that are about to select no model."""
        if policy.rules_version >= 3 and self.network.fetch_tenants():
            for tenant in self.tenants.list_tenants():
                if tenant.default_model and tenant.default_model in references:
                    raise DeploymentError(
                        f"tenant {tenant.name} has the default model {tenant.default_model}; "
                        "change it first with `venire admin key default-model`"
                    )

    def prune_answers(self, *, age_s: float) -> Policy:
        """Delete texts and outputs older than `age_s`.

        Raise DeploymentError if a pending request or unpublished usage limits the deletion.
        """
        network = self.network
        last_round = network.find_last_round_before(age_s, network.fetch_latest_header())
        if last_round > network.fetch_policy().pruned_round:
            # A round whose time lagged is younger than it looks, by at most this much.
            time.sleep(min(age_s, MAX_ROUND_TIME_LAG_MS / 1000))
        policy = network.fetch_policy()
        # A gateway that is behind the log reports too low a round, and the ledger rejects too high.
        statuses = [status for status in network.fetch_statuses() if status.round >= last_round]
        if not statuses:
            raise DeploymentError(f"no gateway that reports a status has round {last_round}")
        pruned_round = min(last_round, max(status.prunable_round for status in statuses))
        pruned_round, position = max(pruned_round, policy.pruned_round), policy.pruned_position
        if policy.rules_version >= 4 and pruned_round > policy.pruned_round:
            position = network.fetch_header(pruned_round).log_position
        policy = self.change_policy(policy, pruned_round=pruned_round, pruned_position=position)
        network.wait_out_leases(network.fetch_latest_header().round)
        if policy.pruned_round < last_round:
            raise DeploymentError(
                f"deleted only through round {policy.pruned_round} instead of {last_round}: "
                "a later round has a pending request, or usage that a stopped gateway has not "
                "published; repeat the command after its deadline, or start or retire that gateway"
            )
        return policy

    def _fetch_all_statuses(self, policy: Policy) -> list[GatewayStatus]:
        statuses = {status.name: status for status in self.network.fetch_statuses()}
        if missing_names := [spec.name for spec in policy.gateways if spec.name not in statuses]:
            raise DeploymentError(
                f"no status from {', '.join(missing_names)}; this change needs every gateway's URL"
            )
        return [statuses[spec.name] for spec in policy.gateways]

    def change_policy(self, policy: Policy, **changes: Any) -> Policy:
        if all(getattr(policy, name) == value for name, value in changes.items()):
            return policy
        changed = build_policy(**asdict(policy) | changes | {"sequence": policy.sequence + 1})
        if len(changed.list_ledger_gateways()) < len(policy.list_ledger_gateways()):
            check_history_copies(policy, changed, self.network.fetch_statuses())
        entry = sign_policy(
            changed, network_id=self.network.network_id, operator_secret=self._operator_secret
        )
        self.network.submit_entry(entry)
        in_force = self.network.fetch_policy()
        if in_force != changed:
            raise DeploymentError(
                f"policy {in_force.sequence} is in force instead of the submitted one; "
                "check `venire admin policy show`"
            )
        if changes.keys() & {"models", "model_settings"}:
            # A gateway's frontends, which resolve model names, adopt a policy after the gateway.
            self.network.wait_out_leases(self.network.fetch_latest_header().round)
        return in_force


def _merge_settings(policy: Policy, changed: ModelSettings) -> tuple[ModelSettings, ...]:
    return tuple({item.model_id: item for item in (*policy.model_settings, changed)}.values())


def _find_manifest(policy: Policy, model_id: str) -> ModelManifest:
    manifests = {manifest.compute_model_id().hex(): manifest for manifest in policy.models}
    if model_id not in manifests:
        raise DeploymentError(f"{model_id=} is not one of the models: {', '.join(manifests)}")
    return manifests[model_id]
