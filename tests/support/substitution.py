"""Replacement of a dependency in every production module that has imported it."""

import sys
from contextlib import ExitStack, contextmanager
from unittest.mock import patch


@contextmanager
def substitute(*pairs):
    """Rebind each global of `venire` that holds the first item of a pair to the second."""
    replacements = {id(original): replacement for original, replacement in pairs}
    with ExitStack() as stack:
        for module_name, module in list(sys.modules.items()):
            if module_name.startswith("venire."):
                for name, value in list(vars(module).items()):
                    if id(value) in replacements:
                        stack.enter_context(patch.object(module, name, replacements[id(value)]))
        yield
