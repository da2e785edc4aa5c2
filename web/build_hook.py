"""The Hatch hook that adds the browser verifier to a wheel."""

import runpy
import subprocess
import sys
from functools import cached_property
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class VerifierBuildHook(BuildHookInterface):
    @cached_property
    def _builder(self) -> dict[str, Any]:
        sys.path.insert(0, str(Path(self.root, "src")))
        return runpy.run_path(str(Path(self.root, "web", "build.py")))

    def dependencies(self) -> list[str]:
        return [] if self._builder["has_usable_node"]() else ["py-rattler>=0.30"]

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if version == "editable":
            return  # `venire verifier` builds the page from the checkout.
        self._directory = TemporaryDirectory()
        path = Path(self._directory.name, "verifier.html")
        try:
            self._builder["build_page"](path)
        except (subprocess.CalledProcessError, self._builder["InstallError"]) as error:
            # Every other command must remain installable on a machine that reaches only PyPI.
            self.app.display_warning(f"The wheel lacks the browser verifier: {error}")
        else:
            build_data["force_include"][str(path)] = "venire/review/verifier.html"
