"""A node retries a download that failed for lack of disk space."""

import shutil
from types import SimpleNamespace

from tests.node.test_models import (  # noqa: F401
    EXTRA_MODEL_ID,
    count_models,
    live_engines,
    send_directory,
)


def test_model_is_loaded_after_disk_space_is_freed(cluster, live_engines, monkeypatch):  # noqa: F811
    with monkeypatch.context() as context:
        context.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=-1))
        send_directory(cluster, "gateway-0", EXTRA_MODEL_ID)
    assert count_models(cluster, live_engines)[0] == 0
    cluster.loop.run_for(35)
    assert count_models(cluster, live_engines)[0] == 1
