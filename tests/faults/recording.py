"""Runs a test's steps under recorded load, and checks the history against every promise."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

from venire.client.config import load_client_config
from venire.cluster.chaos.check import check_history
from venire.cluster.chaos.history import Clock
from venire.cluster.chaos.injector import Injector
from venire.cluster.chaos.load import START_DELAY_S, LoadConfig, record_load
from venire.cluster.chaos.public_log import export_logs
from venire.cluster.chaos.report import render_report
from venire.cluster.chaos.trial import Trial


@contextmanager
def record_trial(cluster, directory):
    """Yield a trial whose load has begun."""
    load = LoadConfig(
        client=load_client_config(cluster.config_path),
        other_api_keys=(),
        directory=directory,
        clock=Clock(time.time() + START_DELAY_S),
        rate_per_minute=1200,
    )
    with ThreadPoolExecutor(1) as executor:
        recording = executor.submit(record_load, load, Event())
        try:
            time.sleep(2 * START_DELAY_S)
            yield Trial(cluster, Injector(cluster, None), load, seed=0, duration_s=0)
        finally:
            load.end_event.set()
        recording.result()


def check_trial(trial, auditor_key):
    """Return the report of a finished trial, which must have no failure and no violation."""
    export_logs(trial.load.client, trial.load.directory, auditor_key=auditor_key)
    report = check_history(trial.load.directory)
    print(render_report(report))
    assert trial.timeline.failures == []
    assert report.count_violations() == 0
    return report
