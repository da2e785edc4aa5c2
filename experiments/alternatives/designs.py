"""The patches of each design, by process. Imports are lazy so that nodes load no gateway code."""

import sys
from importlib import import_module
from pkgutil import resolve_name

DESIGN_VARIABLE = "ALTERNATIVE_DESIGN"
# The modules to install in every process, and those to install in gateways only.
DESIGNS = {
    "product": ([], []),
    "fixed": (["fixed_rule"], ["fixed_check"]),
    "textbook": (["textbook_evidence", "fixed_rule"], ["textbook_batch"]),
    "ed25519": (["ed25519_votes"], []),
}


def replace_attribute(owner_name, attribute_name, value):
    owner = resolve_name(owner_name)
    if not hasattr(owner, attribute_name):
        raise AttributeError(f"{owner_name} has no {attribute_name!r} to replace")
    setattr(owner, attribute_name, value)


def is_node_parent():
    return "venire.cluster.fork_server" in sys.orig_argv


def install_design(design_name):
    module_names, gateway_module_names = DESIGNS[design_name]
    if "gateway" in sys.orig_argv:
        module_names = [*module_names, "reconfiguration", *gateway_module_names]
    elif is_node_parent():
        module_names = [*module_names, "strategy_switch"]
    for module_name in module_names:
        import_module(f"{__package__}.{module_name}").install_patches()
