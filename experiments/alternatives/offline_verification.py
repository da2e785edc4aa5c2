"""Times the design's own verifier on a run's answers, and checks that it can reject one."""

import time
from itertools import islice
from statistics import median

from msgspec.structs import replace

from venire.client.public_log import load_verifier
from venire.cluster.bench import results
from venire.protocol.certificate import decode_reply
from venire.protocol.errors import VerificationError

MAX_REPLY_COUNT = 1500
MAX_BULK_DURATION_S = 1.0
SINGLE_SAMPLE_COUNT = 5


def check_rejection(verifier, certificate):
    """Give segment 0 the signatures of segment 1. The outcome path would mask this check."""
    _, second, *others = certificate.evidence.aggregates
    altered = replace(certificate.evidence, aggregates=(second, second, *others))
    try:
        verifier._verify_evidence(altered, certificate.draw)
    except VerificationError:
        return
    raise AssertionError("the verifier accepted another segment's committee signatures")


def measure_verification(directory):
    """Return the milliseconds per new batch with the keys loaded, and the answers per second."""
    verifier = load_verifier(directory / "logs" / "0", directory / "cluster" / "genesis.json")
    reply_directories = results.list_reply_directories(directory)
    files = results.iterate_results(
        reply_directories[len(reply_directories) // 2 :], results.Replies
    )
    bodies = list(islice((body for file in files for _, _, body in file.items), MAX_REPLY_COUNT))
    answers, start_s = [], time.perf_counter()
    for reply in map(decode_reply, bodies):
        if reply.output:
            verifier.verify_reply(reply)
            answers.append(reply)
        if time.perf_counter() - start_s > MAX_BULK_DURATION_S:
            break
    rate = len(answers) / (time.perf_counter() - start_s)
    durations_s = []
    for reply in answers[:: len(answers) // SINGLE_SAMPLE_COUNT + 1]:
        verifier._verify_header_once.cache_clear()
        verifier._verify_evidence_once.cache_clear()
        start_s = time.perf_counter()
        verifier.verify_reply(reply)
        durations_s.append(time.perf_counter() - start_s)
    check_rejection(verifier, answers[0].certificate)
    return 1000 * median(durations_s), rate
