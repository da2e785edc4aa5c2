"""Wall time, CPU time and memory of commands and of a local cluster's processes."""

import resource
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from statistics import median, quantiles

import click
import psutil

VENIRE_COMMAND = (sys.executable, "-m", "venire")


def read_own_cpu_s():
    """Return the CPU time of this process and of its children that have exited."""
    return time.process_time() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def read_tree_cpu_s(pids):
    # psutil would scan every process of the machine for the children of each one.
    children = " ".join(Path(f"/proc/{pid}/task/{pid}/children").read_text() for pid in pids)
    return sum(sum(psutil.Process(int(pid)).cpu_times()[:2]) for pid in (*pids, *children.split()))


@contextmanager
def report_times(label, server_pids=()):
    server_s, own_s, start_s = read_tree_cpu_s(server_pids), read_own_cpu_s(), time.monotonic()
    yield
    line = f"{label}: {time.monotonic() - start_s:.2f} s, {read_own_cpu_s() - own_s:.2f} CPU s"
    if server_pids:
        line += f", servers {read_tree_cpu_s(server_pids) - server_s:.2f} CPU s"
    click.echo(line)


def report_median_times(label, function, arguments):
    """Call `function` with each of `arguments`."""
    walls_ms, cpus_ms = [], []
    for argument in arguments:
        start_s, start_cpu_s = time.monotonic(), read_own_cpu_s()
        function(argument)
        walls_ms.append(1000 * (time.monotonic() - start_s))
        cpus_ms.append(1000 * (read_own_cpu_s() - start_cpu_s))
    click.echo(
        f"{label}: median {median(walls_ms):.1f} ms (max {max(walls_ms):.1f}), "
        f"CPU {median(cpus_ms):.1f} ms (max {max(cpus_ms):.1f})"
    )


def format_percentiles(durations_s):
    percentiles = quantiles(durations_s, n=100, method="inclusive")
    return f"p50 {1000 * percentiles[49]:.2f} ms, p99 {1000 * percentiles[98]:.2f} ms"


def run_venire(arguments):
    result = subprocess.run([*VENIRE_COMMAND, *arguments], capture_output=True, text=True)
    if result.returncode:
        raise click.ClickException(f"venire {arguments[0]} failed: {result.stderr}")


def report_memory_until(is_finished, pid):
    process, sizes_mib = psutil.Process(pid), [0]
    while not is_finished():
        with suppress(psutil.ZombieProcess):
            sizes_mib.append(process.memory_info().rss >> 20)
        time.sleep(0.05)
    peaks_mib = [max(sizes_mib[: len(sizes_mib) * index // 8 + 1]) for index in range(1, 9)]
    click.echo(f"  peak RSS in MiB after each eighth of the time: {peaks_mib}")
