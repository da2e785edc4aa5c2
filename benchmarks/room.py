"""Time the review of a room on a local network, its repetition and its verification.

Usage: python -m benchmarks.room SOURCE_DIRECTORY COUNT [--median-length N] [REVIEW_OPTION ...]

Each contract is a random run of lines of the .txt files in SOURCE_DIRECTORY, with about the
distribution of CUAD's sizes. Memory is the peak proportional set size of the command's processes.
"""

import argparse
import os
import resource
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from random import Random

import psutil

from venire.cluster.launcher import LocalCluster

NODE_COUNT = 10
MEDIAN_LENGTH = 33_000
LENGTH_SIGMA = 0.95
SAMPLE_INTERVAL_S = 1
POLL_INTERVAL_S = 0.1


def write_room(source_directory, directory, contract_count, median_length):
    text = "\n".join(path.read_text() for path in sorted(source_directory.glob("*.txt")))
    random = Random(0)
    for index in range(contract_count):
        length = min(int(median_length * random.lognormvariate(0, LENGTH_SIGMA)), len(text))
        start = text.rfind("\n", 0, random.randint(0, len(text) - length)) + 1
        path = directory / f"{index // 100}" / f"{index}.txt"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"Agreement {index}\n\n{text[start : start + length]}")


def measure_pss_bytes(process):
    size_bytes = 0
    with suppress(psutil.NoSuchProcess):
        for item in (process, *process.children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                size_bytes += item.memory_full_info().pss
    return size_bytes


def report_first_results(process, log_file, output_directory, start_s):
    """Print when the first line of progress and the first checkpoint or bundle exist."""
    checks = {
        "progress": lambda: os.fstat(log_file.fileno()).st_size > 0,
        "checkpoint": lambda: any(output_directory.rglob("*.txt.[bc]*.json")),
    }
    while checks and process.poll() is None:
        time.sleep(POLL_INTERVAL_S)
        for name in [name for name, check in checks.items() if check()]:
            print(f"First {name}: {time.monotonic() - start_s:.1f} s", flush=True)
            del checks[name]


def measure_command(name, *arguments, output_directory=None):
    start_s, start_usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    with tempfile.TemporaryFile("w+") as output:
        command, peak_bytes = [sys.executable, "-m", "venire", *arguments], 0
        process = psutil.Popen(command, stdout=output, stderr=output)
        if output_directory:
            report_first_results(process, output, output_directory, start_s)
        while process.poll() is None:
            peak_bytes = max(peak_bytes, measure_pss_bytes(process))
            with suppress(psutil.TimeoutExpired):
                process.wait(SAMPLE_INTERVAL_S)
        output.seek(0)
        lines = output.read().splitlines()
    # A random part of a contract can have a name only in capitals, which fails that file.
    if process.returncode and lines[-1].endswith("files were not reviewed"):
        print(lines[-1])
    elif process.returncode:
        sys.exit("\n".join(lines[-5:]))
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(start_usage[:2])
    duration_s = time.monotonic() - start_s
    print(f"{name}: {duration_s:.1f} s, {cpu_s:.0f} CPU s, {peak_bytes / 1e6:.0f} MB", flush=True)
    return lines


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("source_directory", type=Path)
    parser.add_argument("contract_count", type=int)
    parser.add_argument("--median-length", type=int, default=MEDIAN_LENGTH)
    options, review_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory_name:
        room, output, network = (Path(directory_name, name) for name in ("room", "review", "net"))
        write_room(options.source_directory, room, options.contract_count, options.median_length)
        cluster = LocalCluster(network)
        cluster.create(NODE_COUNT)
        cluster.up()
        try:
            arguments = room, "--config", cluster.config_path, "--output", output, *review_options
            measure_command("Review", "review", *arguments, output_directory=output)
            measure_command("Repetition", "review", *arguments)
        finally:
            cluster.down()
        lines = measure_command("Verification", "verify", output, "--genesis", cluster.genesis_path)
        size_bytes = sum(path.stat().st_size for path in output.rglob("*"))
        summary = next(line for line in lines if line.startswith("Verified"))
        print(f"{summary}\nOutputs: {size_bytes / 1e6:.0f} MB")


if __name__ == "__main__":
    main()
