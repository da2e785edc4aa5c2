"""Headless browsers. Set VENIRE_SCREENSHOT_DIRECTORY to keep a screenshot of every step."""

import json
import os
import shutil

import pytest

from web.build import run_node_command

EXECUTABLE_NAMES = {"chrome": ("chromium", "google-chrome"), "firefox": ("firefox-esr", "firefox")}


def run_steps(browser, steps, probe_url=None):
    """Return the observations of web/tests/drive-page.js, or skip if `browser` is absent."""
    executable_path = next(filter(None, map(shutil.which, EXECUTABLE_NAMES[browser])), None)
    if executable_path is None:
        pytest.skip(f"none of {EXECUTABLE_NAMES[browser]} is on PATH")
    plan = {
        "browser": browser,
        "executablePath": executable_path,
        "screenshotDirectory": os.environ.get("VENIRE_SCREENSHOT_DIRECTORY"),
        "probeUrl": probe_url,
        "steps": steps,
    }
    return json.loads(run_node_command("node", "tests/drive-page.js", input_text=json.dumps(plan)))
