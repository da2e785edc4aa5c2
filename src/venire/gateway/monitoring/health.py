"""Whether a gateway can serve. That depends on its own state alone, never on a peer's report."""

from collections.abc import Collection, Iterable
from typing import Final, Protocol

from venire.clock import read_clock_ms
from venire.feed.lease import NO_LEASE_DETAIL
from venire.feed.upgrades import OLD_RULES_DETAIL, has_old_rules
from venire.gateway.driver import Driver
from venire.gateway.monitoring.warm_up import WARM_UP_ERROR, WarmUp
from venire.gateway.source.rounds import RemoteStore
from venire.protocol.eligibility import compute_eligible_floor

# Other processes of the child's kind respond, so the gateway may still certify requests.
HUNG_CHILD_ERROR: Final = "a child process of the gateway is not responding"


class Child(Protocol):
    def is_responsive(self) -> bool: ...


class Pool(Child, Protocol):
    def is_stalled(self) -> bool: ...


class Health:
    """Holds the result of the latest `update`, so that admitting a request costs one lookup."""

    def __init__(self, store: RemoteStore, driver: Driver) -> None:
        self._store = store
        self._driver = driver
        self._is_draining = False
        self._warm_up = WarmUp()
        self.update(beacon_pools=(), pools=(), relays=(), frontends=())

    def update(
        self,
        *,
        beacon_pools: Collection[Pool],
        pools: Collection[Pool],
        relays: Collection[Child],
        frontends: Iterable[Child],
        archives: Iterable[Child] = (),
    ) -> None:
        self._has_stalled_frontend = not all(child.is_responsive() for child in frontends)
        self.has_stalled_relay_or_verifier = not all(
            child.is_responsive() for child in (*beacon_pools, *pools, *relays, *archives)
        )
        required_pools = pools if self._store.is_current() else (*pools, *beacon_pools)
        self._child_error = _find_child_error(required_pools, relays)
        self._serving_peers = self._store.list_serving_peers()
        # By model ID, for each model of the policy: why its requests get no answer here.
        self.serving_errors = {
            model_id: self._find_serving_error(model_id)
            for model_id in self._store.get_epoch().manifests
        }
        is_stalled = self._driver.is_stalled()
        self.served_model_ids = {
            model_id for model_id, error in self.serving_errors.items() if not (error or is_stalled)
        }
        self._store.is_serving = bool(self.served_model_ids)
        # If no gateway can do better, requests are still bound, and end in provable refusals.
        self._admits_while_not_serving = self._store.is_current() and not (
            self._serving_peers or has_old_rules(self._store.get_epoch().policy)
        )
        # A hung child diverts requests to the gateways that serve. Without one, they run here.
        self.degraded_model_ids = {
            model_id
            for model_id, error in self.serving_errors.items()
            if error == HUNG_CHILD_ERROR and self._admits_while_not_serving and not is_stalled
            if not self._find_quorum_error(model_id)
        }

    def start_draining(self) -> None:
        """Let admitted requests finish, and send new ones to other gateways."""
        self._is_draining = True

    def find_readiness_error(self) -> str | None:
        """Return why clients should prefer another gateway."""
        if self._has_stalled_frontend and self._serving_peers:
            return "a child process of the gateway that serves clients is not responding"
        error = self.find_admission_error(next(iter(self.serving_errors)))
        return error or (None if self._store.lease.is_valid() else NO_LEASE_DETAIL)

    def find_admission_error(self, model_id: bytes) -> str | None:
        """Return why no request for `model_id` is admitted."""
        if self._is_draining:
            return "the gateway is shutting down"
        if model_id not in self.serving_errors:
            return f"the policy does not list the model {model_id.hex()}"
        return None if self._admits_while_not_serving else self.serving_errors[model_id]

    def find_model_error(self, model_id: bytes) -> str | None:
        """Return why a request for `model_id` would not be certified."""
        error = self.find_admission_error(model_id)
        return error or (
            None if model_id in self.degraded_model_ids else self.serving_errors[model_id]
        )

    def _find_serving_error(self, model_id: bytes) -> str | None:
        if self._child_error:
            return self._child_error
        if not self._store.is_current():
            return "the gateway is catching up, or cannot reach the log or enough signers"
        if has_old_rules(self._store.get_epoch().policy):
            return OLD_RULES_DETAIL
        if self.has_stalled_relay_or_verifier:
            return HUNG_CHILD_ERROR
        return self._find_quorum_error(model_id) or self._find_warm_up_error()

    def _find_warm_up_error(self) -> str | None:
        if self._warm_up.is_active:
            roster_size = len(self._store.get_epoch().roster)
            self._warm_up.update(
                connected_count=roster_size - self._driver.count_members_by_state()["offline"],
                roster_size=roster_size,
                has_serving_peer=bool(self._serving_peers),
                now_ms=read_clock_ms(),
            )
        return WARM_UP_ERROR if self._warm_up.is_active else None

    def _find_quorum_error(self, model_id: bytes) -> str | None:
        epoch = self._store.get_epoch()
        if len(epoch.roster) < compute_eligible_floor(epoch.reference_size):
            return "too few nodes have joined: the roster is below half of the reference size"
        if not self._driver.can_serve(model_id):
            return "too few nodes that run the model respond to the gateway"
        return None


def _find_child_error(pools: Iterable[Pool], relays: Collection[Child]) -> str | None:
    """Return a fault that leaves the gateway without any process for some job."""
    if any(pool.is_stalled() for pool in pools):
        return "a pool of the gateway's child processes that verify signatures is not responding"
    if relays and not any(relay.is_responsive() for relay in relays):
        return "no child process of the gateway that holds node connections is responding"
    return None
