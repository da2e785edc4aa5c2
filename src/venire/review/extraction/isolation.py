"""Extraction in a child process with limited memory and CPU time.

A PDF of 3 KB can make PDFium allocate without bound or abort, and no check of the input predicts
that. The child is this module: it reads the file from stdin and writes MessagePack to stdout,
either the content or an error message.
"""

import json
import signal
import subprocess
import sys

import msgspec

from venire.review.errors import DocumentError
from venire.review.extraction.clauses import Content, extract_content
from venire.review.limits import MAX_EXTRACTION_CPU_TIME_S, MAX_EXTRACTION_MEMORY_BYTES


def extract_content_in_child(
    content: bytes,
    *,
    suffix: str,
    encoding: str,
    max_memory_bytes: int = MAX_EXTRACTION_MEMORY_BYTES,
    max_cpu_time_s: int = MAX_EXTRACTION_CPU_TIME_S,
) -> Content:
    arguments = json.dumps([suffix, encoding, max_memory_bytes, max_cpu_time_s])
    # -P keeps the working directory, which may hold a counterparty's files, out of `sys.path`.
    command = [sys.executable, "-P", "-m", __name__, arguments]
    child = subprocess.run(command, input=content, capture_output=True, check=False)
    if child.returncode == -signal.SIGXCPU:
        raise DocumentError(f"the file is too complex to read within {max_cpu_time_s=}")
    if child.returncode != 0:
        last_line = child.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        cause = signal.strsignal(-child.returncode) if child.returncode < 0 else last_line
        raise DocumentError(
            f"the file is damaged or needs more than {max_memory_bytes=}: "
            f"its parser ended with {cause!r:.200}"
        )
    result: Content | str = msgspec.msgpack.decode(child.stdout, type=Content | str)
    if isinstance(result, str):
        raise DocumentError(result)
    return result


def _run_child() -> None:
    suffix, encoding, max_memory_bytes, max_cpu_time_s = json.loads(sys.argv[1])
    _lower_limits(max_memory_bytes=max_memory_bytes, max_cpu_time_s=max_cpu_time_s)
    result: Content | str
    try:
        result = extract_content(sys.stdin.buffer.read(), suffix=suffix, encoding=encoding)
    except DocumentError as error:
        result = str(error)
    except ModuleNotFoundError as error:
        result = f"reading {suffix} needs the module {error.name}: run pip install '.[review]'"
    sys.stdout.buffer.write(msgspec.msgpack.encode(result))


def _lower_limits(*, max_memory_bytes: int, max_cpu_time_s: int) -> None:
    import resource  # Windows lacks it, and imports this module to verify a bundle.

    # A core dump would hold the contract.
    limits = {resource.RLIMIT_CPU: max_cpu_time_s, resource.RLIMIT_CORE: 0}
    if sys.platform == "linux":  # macOS rejects this limit.
        limits[resource.RLIMIT_AS] = max_memory_bytes
    for resource_id, limit in limits.items():
        soft_limit, hard_limit = resource.getrlimit(resource_id)
        if soft_limit == resource.RLIM_INFINITY or limit < soft_limit:
            resource.setrlimit(resource_id, (limit, hard_limit))


if __name__ == "__main__":
    _run_child()
