"""Patches each Python process that the experiment starts, which has this directory on its path."""

import os
import traceback

try:
    from experiments.alternatives.designs import DESIGN_VARIABLE, install_design

    install_design(os.environ[DESIGN_VARIABLE])
except Exception:
    # The interpreter would ignore the exception, and the unpatched product would be measured.
    traceback.print_exc()
    os._exit(1)
