"""Refuses an inventory whose changes of address or restarts would stop a running network.

A moved process restarts at its new address before the others know it, so those that stay must be
able to serve, and to change the policy, without it.
"""

from collections.abc import Sequence, Set

from venire.deploy.errors import DeploymentError
from venire.deploy.inventory import Inventory
from venire.protocol.api import GatewayStatus
from venire.protocol.policy import Policy
from venire.protocol.threshold import compute_threshold


def check_log_moves(inventory: Inventory, previous_inventories: Sequence[Inventory]) -> None:
    """Each member may have the address of any of `previous_inventories`."""
    addresses, moved_names = inventory.get_addresses("log"), set()
    for previous in previous_inventories:
        previous_addresses = previous.get_addresses("log")
        if addresses.keys() != previous_addresses.keys():
            raise DeploymentError(
                f"the log members must stay {', '.join(sorted(previous_addresses))}; to replace "
                "one, give its name to another machine"
            )
        moved_names |= {name for name, _ in addresses.items() - previous_addresses.items()}
    if moved_names and len(addresses) == 1:
        raise DeploymentError(
            "the only log member cannot move, because no other member holds the log. Keep its "
            "host and first_port, and move its directory and that host name or address together."
        )
    if len(moved_names) > max(1, (len(addresses) - 1) // 2):
        raise DeploymentError(
            f"{', '.join(sorted(moved_names))} would move together, which can lose the log or its "
            "quorum. Move one log member, apply the inventory, and repeat that for each."
        )


def check_log_restarts(
    inventory: Inventory,
    statuses: Sequence[GatewayStatus],
    *,
    restarted_names: Set[str],
    assigned_names: Set[str],
) -> None:
    """A restarted member waits for a quorum of the others. A rollout starts `assigned_names`."""
    names = inventory.get_addresses("log").keys()
    live_names = {
        name
        for status in statuses
        if (role := status.roles.get("log_members"))
        for name, error in role.errors.items()
        if error is None
    }
    absent_names = sorted(names - live_names - assigned_names)
    # If the gateways list no live member, they cannot tell which are absent.
    is_confirmable = not live_names or len(names) - len(absent_names) - 1 > len(names) // 2
    if absent_names and restarted_names and not is_confirmable:
        raise DeploymentError(
            f"{', '.join(sorted(restarted_names))} would restart and wait for "
            f"{', '.join(absent_names)}, which stops the network. Start those first, or pass "
            "--renew for their machines."
        )


def check_signer_moves(
    inventory: Inventory,
    policy: Policy,
    statuses: Sequence[GatewayStatus],
    *,
    restarted_names: Set[str],
    assigned_names: Set[str],
) -> set[str]:
    """Return the signers that cannot restart until the others have moved or been replaced."""
    addresses = inventory.get_addresses("signer")
    staying_names = {
        spec.name
        for spec in policy.signers
        if addresses.get(spec.name, spec.peer_address) == spec.peer_address
    }
    live_names = {name for status in statuses for name in status.live_peers}
    live_count = len(staying_names & _list_signing_names(statuses))
    threshold = compute_threshold(len(policy.signers))
    if len(staying_names) < len(policy.signers) and live_count < threshold:
        raise DeploymentError(
            f"only {live_count} running signers would keep their addresses and can sign, and the "
            f"beacon needs {threshold}. Move fewer signers in each apply, or first add signers "
            "under new names."
        )
    # A restarted signer waits for one other signer of every threshold, at the listed addresses.
    # A stopped one returns only if the rollout assigns it to a machine.
    available_names = staying_names & (live_names | assigned_names)
    absent_names = sorted({spec.name for spec in policy.signers} - available_names)
    waiting_names = sorted(staying_names & restarted_names)
    is_confirmable = len(available_names) - 1 > len(policy.signers) - threshold
    if absent_names and waiting_names and not is_confirmable:
        raise DeploymentError(
            f"{', '.join(waiting_names)} would restart and wait for {', '.join(absent_names)}. "
            "First start the stopped signers, or apply only the signers' moves or replacements, "
            "and then the other changes, such as a log member's address."
        )
    return staying_names if absent_names and not is_confirmable else set()


def _list_signing_names(statuses: Sequence[GatewayStatus]) -> set[str]:
    """A signer with an old share responds, but the gateways report an error for it."""
    return {
        name
        for status in statuses
        for name in status.live_peers
        if not ((role := status.roles.get("signers")) and role.errors.get(name))
    }


def check_gateway_moves(
    inventory: Inventory, policy: Policy, statuses: Sequence[GatewayStatus]
) -> None:
    addresses = {
        spec.name: (spec.peer_address, spec.node_address) for spec in inventory.list_gateway_specs()
    }
    moved_names = {
        spec.name
        for spec in policy.gateways
        if addresses.get(spec.name) not in (None, (spec.peer_address, spec.node_address))
    }
    ledger_names = {spec.name for spec in policy.list_ledger_gateways()}
    light_names = {spec.name for spec in inventory.list_gateway_specs() if not spec.has_ledger}
    staying_names = ledger_names - light_names - moved_names
    if ledger_names & light_names and not any(
        status.name in ledger_names - light_names for status in statuses
    ):
        raise DeploymentError(
            f"a running gateway must keep its ledger, because {', '.join(sorted(light_names))} "
            "would have no source. First apply only the additions of gateways with a ledger."
        )
    if moved_names and not any(
        status.name in staying_names and 2 * status.serving_node_count >= status.roster_size
        for status in statuses
    ):
        raise DeploymentError(
            "a running gateway with a ledger and half of the nodes must keep its addresses, so "
            f"that nodes learn the new ones of {', '.join(sorted(moved_names))}. Move fewer "
            "gateways in each apply, or first add a gateway under a new name."
        )
