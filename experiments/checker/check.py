"""Checks a record of run.py against the promises. `--plant` tests the checks on corrupt copies."""

import base64
import copy
import gc
import hashlib
import json
import math
import os
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from experiments.checker.load import PLAIN_ID_PREFIX

VENIRE = os.environ.get("VENIRE") or str(Path(sys.executable).with_name("venire"))
OUTCOMES = ("certified", "refused")
ACKNOWLEDGMENTS = (*OUTCOMES, "pending", 204, 409, 410)
STATES = {
    "post": {*OUTCOMES, "pending", 409, 410, 429, 503},
    "bulk": {*OUTCOMES, "pending", 409, 410, 429, 503},
    "get": {*OUTCOMES, "pending", 404, 410, 429, 503},
    "delete": {204, 404, 429, 503},
}
# Log messages that show which mechanisms a run has exercised, and those that no fault may cause.
COVERAGE_EVENTS = (
    "started from a checkpoint",
    "the backfill is complete",
    "deleted the rounds",
    "skipped the pruned rounds",
    "fetching the key set",
    "rebuilding the key set",
    "node evicted",
)
FAILURE_EVENTS = ("Traceback", "the log contradicts")
# A gateway without a fault has received a call this long after its start.
MAX_ARRIVAL_DELAY_S = 2
MEMBERS = {
    "pending": [],
    "certified": ["certificate", "output"],
    "refused": ["certificate", "reason"],
}
# What a recorder that does not run the processes omits.
SUMMARY_DEFAULTS = {
    "dead_names": [],
    "unready_gateways": [],
    "log_events": {},
    "is_upgrade": False,
    "has_other_load": False,
    "is_secondary": False,
}


def read_rows(path):
    with path.open("rb") as file:
        return [json.loads(line) for line in file]


def load_file_job(directory):
    """Return the tenant, and each record's number, text and output, or None without a job."""
    if not (directory / "job.json").exists():
        return None
    with (directory / "job-output.jsonl").open("rb") as file:
        rows = [
            (row["fields"]["row"], row["text"], row.get("output")) for row in map(json.loads, file)
        ]
    inputs = [(row["row"], row["text"]) for row in read_rows(directory / "job-input.jsonl")]
    return json.loads((directory / "job.json").read_text()) | {"rows": rows, "inputs": inputs}


def load_record(directory):
    os.environ["PYTHONPATH"] = str(
        directory / "package"
    )  # The audit needs its checkpoint interval.
    replies = {}
    for line in (directory / "replies.jsonl").read_bytes().splitlines():
        reply = json.loads(line)
        certificate = reply.get("certificate") or {}
        replies[hashlib.sha256(line).hexdigest()[:20]] = {
            "text": reply["text"],
            "output": reply.get("output"),
            "tenant_id": base64.b64decode(certificate.get("tenant_id", "")).hex(),
            "model_id": base64.b64decode(certificate.get("evidence", {}).get("model_id", "")).hex(),
            "version": certificate["version"],
            "time": certificate["outcome"]["header"]["time_ms"] / 1000,
        }
    return {
        "calls": read_rows(directory / "calls.jsonl"),
        "faults": read_rows(directory / "faults.jsonl"),
        "replies": replies,
        "texts": {row["digest"]: row["text"] for row in read_rows(directory / "texts.jsonl")},
        "keys": read_rows(directory / "keys.jsonl"),
        "erasures": read_rows(directory / "erasures.jsonl"),
        "summary": SUMMARY_DEFAULTS | json.loads((directory / "summary.json").read_text()),
        "job": load_file_job(directory),
    }


def run_local_models(directory, record):
    """Return each certified text's output from `venire model run`, by model ID and text."""
    outputs = {}
    for name, model_id in record["summary"]["model_ids"].items():
        texts = [row["text"] for row in record["replies"].values() if row["model_id"] == model_id]
        if name == "shipped" and record["job"]:
            texts += [text for _, text in record["job"]["inputs"]]
        texts = sorted(set(texts))
        (directory / "local.jsonl").write_text(
            "".join(json.dumps({"text": text}) + "\n" for text in texts)
        )
        options = ["--model", directory / "second.model"] * (name == "second")
        lines = subprocess.run(
            [VENIRE, "model", "run", directory / "local.jsonl", *options],
            capture_output=True,
            check=True,
        ).stdout
        outputs |= {
            (model_id, text): json.loads(line)
            for text, line in zip(texts, lines.splitlines(), strict=True)
        }
    return outputs


def list_events(record, report):
    """Return one event per item, by tenant and request ID. Its state is None without a result."""
    events = defaultdict(list)
    for call in record["calls"]:
        results, items = [None] * len(call["items"]), call["items"]
        if call["kind"] != "bulk" or call["http"] != 200:
            results = call["results"][:1] * len(items) or results
        else:
            for result in sorted(call["results"], key=lambda result: result.get("index") is None):
                indices = (
                    [result["index"]]
                    if result.get("index") is not None
                    else [
                        index
                        for index, item in enumerate(items)
                        if (item["request_id"], item["text"]) == (result["id"], result.get("text"))
                        and not results[index]
                    ]
                )
                if (
                    not indices
                    or results[indices[0]]
                    or items[indices[0]]["request_id"] != result["id"]
                ):
                    report("A9", "a bulk line matches no remaining item", result)
                else:
                    results[indices[0]] = result
            if call["is_complete"] and None in results:
                report("A9", "a complete bulk response lacks a line", items[results.index(None)])
        for item, result in zip(items, results, strict=True):
            is_ambiguous = sum(other["request_id"] == item["request_id"] for other in items) > 1
            default_ms = 600_000 if call["kind"] == "bulk" else 10_000
            event = {
                key: call[key]
                for key in ("kind", "gateway", "is_async", "wait_ms", "phase", "start")
            }
            event |= {
                "sent_text": item.get("text"),
                "model": item.get("model"),
                "state": None,
                "time": math.inf,
                "timeout_s": item.get("deadline_ms", default_ms) / 1000,
                "is_ambiguous": is_ambiguous,
            }
            events[call["tenant"], item["request_id"]].append(event | (result or {}))
        if call["http"] == 429 and not call["retry_after"]:
            report("A5", "429 without Retry-After", call["items"][0])
    return events


def get_arrival_time(event, record):
    """Return a time by which the gateway had received the submission of `event`."""
    time = event["start"] + MAX_ARRIVAL_DELAY_S
    is_delayed = list_faults(record, event["start"], time, f"gateway-{event['gateway']}")
    return min(event["time"], math.inf if is_delayed else time)


def check_erasures(key, events, candidates, acknowledged_time, record, report):
    """Return the earliest time at which an erasure may have covered the request."""
    deletions = [event for event in events if event["kind"] == "delete"]
    commands = [row for row in record["erasures"] if key[0] in row["tenants"]]
    submit_time = min([event["start"] for event in candidates], default=math.inf)
    # The start of each erasure that may cover the request. A failed one can take effect later.
    start_times = [
        event["start"]
        for event in deletions
        if event["state"] != 429 and (event["state"] != 404 or submit_time < event["time"])
    ]
    start_times += [
        row["start"]
        for row in commands
        if submit_time < row["end"] - row["age_s"] + 15 * bool(row["error"]) + bool(row["age_s"])
    ]
    # The end of each erasure that covers a bound request.
    end_times = [event["time"] for event in events if event["state"] in (204, 410)]
    end_times += [
        row["end"]
        for row in commands
        if not row["error"] and acknowledged_time < row["cutoff_time"]
    ]
    # The start and end of each erasure that covers the submissions received before it.
    voids = [(event["start"], event["time"]) for event in deletions if event["state"] == 404]
    voids += [
        (row["start"], row["end"]) for row in commands if not row["error"] and not row["age_s"]
    ]
    start_time, end_time = min(start_times, default=math.inf), min(end_times, default=math.inf)
    for event in events:
        state, label = (
            event["state"],
            (key, event["kind"], event["gateway"], round(event["start"], 2)),
        )
        if state in (*MEMBERS, 409) and event["start"] > end_time:
            report("T13 T14 T15 T17", f"{state} after an erasure", label)
        elif (
            state in MEMBERS
            and event["time"] > end_time + MAX_ARRIVAL_DELAY_S
            and not list_faults(
                record, event["start"], event["time"], f"gateway-{event['gateway']}"
            )
        ):
            report("T13", "a waiting call was answered after an erasure", label)
        if state == 410 and event["time"] < start_time:
            report("C3 T14 V2", "410 without an erasure that covers the request", label)
        if state in MEMBERS and voids:
            sources = [
                item
                for item in candidates
                if item["sent_text"] == event["text"] and item["start"] < event["time"]
            ]
            arrival_time = max(
                [get_arrival_time(item, record) for item in sources], default=math.inf
            )
            if any(arrival_time < start and end < event["start"] for start, end in voids):
                report("V1", "a text that was received before an erasure is served after it", label)
    return start_time


def check_request(key, events, record, local_outputs, report):
    def select(*states):
        return [event for event in events if event["state"] in states]

    def find_first_time(*states):
        return min([event["time"] for event in select(*states)], default=math.inf)

    summary, tenant = record["summary"], key[0]
    submissions = [event for event in events if event["sent_text"]]
    candidates = [event for event in submissions if event["state"] not in (429, 409)]
    acknowledged_time, outcome_time = find_first_time(*ACKNOWLEDGMENTS), find_first_time(*OUTCOMES)
    delete_time = check_erasures(key, events, candidates, acknowledged_time, record, report)
    texts = {event["text"] for event in select("pending", *OUTCOMES)}
    replies = [
        record["replies"][digest] for digest in {event["reply"] for event in select(*OUTCOMES)}
    ]
    if len(replies) > 1:
        report("B2 C2", "two different outcomes", key)
    if len(texts) > 1:
        report("C6", "two bound texts", key)
    first_candidates = [
        event
        for event in candidates
        if event["start"] < acknowledged_time and (not texts or event["sent_text"] in texts)
    ]
    is_tombstone = not texts and delete_time < acknowledged_time and summary["is_upgrade"]
    if acknowledged_time < math.inf and not first_candidates and not is_tombstone:
        report(
            "C9 S9",
            "bound without an earlier submission of that text by that tenant that did not get 429",
            key,
        )
    models = {event["model"] or summary["default_models"][tenant] for event in first_candidates}
    for reply in replies:
        if reply["tenant_id"] != summary["tenant_ids"][tenant]:
            report("S9", "the certificate names another tenant", key)
        if reply["time"] > outcome_time + 1:
            report("C25", "log time is over 1 s ahead", key)
        if reply["output"]:
            if local_outputs.get((reply["model_id"], reply["text"])) != reply["output"]:
                report("C4 B9", "the output differs from a local run", key)
            models &= {
                name
                for name, model_id in summary["model_ids"].items()
                if model_id == reply["model_id"]
            }
            if first_candidates and not models:
                report("A7 T8", "certified with a model that no submission selected", key)
    for event in events:
        state, label = (
            event["state"],
            (key, event["kind"], event["gateway"], round(event["start"], 2)),
        )
        if state is None:
            if event["phase"] == "final":
                report("C3", "no response to a final read", label)
            continue
        if state not in STATES[event["kind"]] or (
            state not in (*MEMBERS, 204) and not event["is_problem"]
        ):
            report("A4", f"undocumented status or error document: {state}", label)
        if state in MEMBERS:
            if (
                event["members"] != sorted(["request_id", "status", "text", *MEMBERS[state]])
                or event["id"] != key[1]
            ):
                report("B4 C4 A2", "wrong members or request_id", label)
            if event["http"] not in (None, 202 if state == "pending" else 200):
                report("A1", "wrong HTTP status", label)
            if event["sent_text"] and event["sent_text"] != event["text"]:
                report("C6", "another text did not get 409", label)
            if (
                event["model"]
                and models
                and event["model"] not in models
                and not event["is_ambiguous"]
            ):
                report("A7", "another model did not get 409", label)
        if state == 404 and event["start"] > acknowledged_time:
            report("C5 C7", "404 after an acknowledgment", label)
        if state == "pending" and event["start"] > outcome_time:
            report("C7", "pending after an outcome", label)
        if state == "pending" and event["sent_text"] and not event["is_async"]:
            report("A1", "a waiting POST returned pending", label)
        if state == "pending" and event["time"] - event["start"] < event["wait_ms"] / 1000 - 0.01:
            report("A23", "pending before wait_ms", label)
        if (
            state == 409
            and event["sent_text"] in texts
            and (not event["model"] or models == {event["model"]})
        ):
            report("C6", "the bound text got 409", label)
        if (
            state == 429
            and len(submissions) == 1
            and event["time"] - event["start"] > event["timeout_s"] + 1
            and not list_faults(
                record, event["start"], event["time"], f"gateway-{event['gateway']}"
            )
        ):
            report("C40", "429 over 1 s after the deadline", label)
        if (
            event["phase"] == "final"
            and acknowledged_time < math.inf
            and state not in (*OUTCOMES, 410)
        ):
            report("B3 C3", f"the final state of an acknowledged request is {state}", label)
    if select("refused") and first_candidates:
        if (
            outcome_time
            < min(event["start"] + event["timeout_s"] for event in first_candidates) - 0.5
        ):
            report("C8", "refused over 0.5 s before the deadline", key)
        elif delete_time > replies[0]["time"]:
            check_refusal(key, first_candidates, replies[0]["time"], record, report)
    return acknowledged_time < math.inf, is_tombstone


def list_faults(record, start_time, end_time, name):
    return [
        row
        for row in record["faults"]
        if row["start"] < end_time and row["end"] + 3 > start_time and name in row["names"]
    ]


def check_refusal(key, candidates, refusal_time, record, report):
    """A refusal means no quorum by the deadline, which 10 s of certified requests contradict."""
    start_time = refusal_time - min(event["timeout_s"] for event in candidates)
    if (
        len(
            record["certified_seconds"].intersection(
                range(int(start_time) + 4, int(refusal_time) - 1)
            )
        )
        >= 10
    ):
        details = [
            (
                event["kind"],
                event["gateway"],
                event["is_async"],
                event["state"],
                round(event["start"], 2),
                event["timeout_s"],
            )
            for event in candidates
        ]
        report(
            "C26",
            "refused, although requests were certified in 10 or more seconds of its wait",
            (key, details),
        )


def list_usage_rows(usage, summary):
    """Other recorders may still have been sending."""
    return [
        row
        for row in usage["usage"]
        if row["tenant_id"] in summary["tenant_ids"] or not summary["has_other_load"]
    ]


def count_usage(usage, tenant_id):
    return sum(row["request_count"] for row in usage["usage"] if row["tenant_id"] == tenant_id)


def check_file_job(job, summary, local_outputs, report):
    """Return the job's usage."""
    if sorted(row[:2] for row in job["rows"]) != job["inputs"]:
        report("J1", "the job's output does not have each record once", len(job["rows"]))
    for number, text, output in job["rows"]:
        if not output or output != local_outputs.get((summary["model_ids"]["shipped"], text)):
            report("J1 C4", "the job's output differs from a local run", number)
    if (count := count_usage(summary["usage"][0], job["tenant_id"])) != len(job["inputs"]):
        report("J2", "the job is not billed once per record", (count, len(job["inputs"])))
    return count


def check_history(record, local_outputs):
    violations = defaultdict(list)

    def report(promises, description, subject):
        violations[f"{promises}: {description}"].append(subject)

    record["certified_seconds"] = {
        int(reply["time"]) for reply in record["replies"].values() if reply["output"]
    }
    round_times = [reply["time"] for reply in record["replies"].values()]
    for row in record["erasures"]:
        row["cutoff_time"] = row["start"]
        if row["age_s"]:  # `prune` counts from the latest round, which is old during an outage.
            latest_time = max((time for time in round_times if time < row["start"]), default=0)
            row["cutoff_time"] = latest_time - row["age_s"] - 1
    summary, bound_counts, tombstone_counts = record["summary"], Counter(), Counter()
    for key, events in list_events(record, report).items():
        is_bound, may_be_tombstone = check_request(key, events, record, local_outputs, report)
        bound_counts[key[0]] += is_bound
        tombstone_counts[key[0]] += may_be_tombstone
    for gateway, usage in enumerate(summary["usage"]):
        if list_usage_rows(usage, summary) != list_usage_rows(summary["usage"][0], summary):
            report("V3", "two gateways report different usage", gateway)
        for tenant, tenant_id in enumerate(summary["tenant_ids"]):
            count = count_usage(usage, tenant_id)
            if not 0 <= bound_counts[tenant] - count <= tombstone_counts[tenant]:
                report(
                    "T11 V3",
                    "usage differs from the number of bound IDs",
                    f"{gateway=} {tenant=} usage={count} bound={bound_counts[tenant]}",
                )
    if all(reply["version"] < 4 for reply in record["replies"].values()):
        report("V9", "no outcome has rules version 4", len(record["replies"]))
    for event in FAILURE_EVENTS:
        if summary["log_events"].get(event):
            report("C18 C23", f"a process has logged {event!r}", summary["log_events"][event])
    for row in record["faults"]:
        if row.get("dead_names"):
            report("C23", "a process had exited before its fault", row)
    for row in record["keys"]:
        if row["http"] not in (None, 503, 401 if row["is_revoked"] else 200):
            report(
                "T3 A6" if row["is_revoked"] else "T2",
                "wrong status after `admin key` returned",
                row,
            )
    status = summary["status"]
    if record["job"]:
        bound_counts["job"] = check_file_job(record["job"], summary, local_outputs, report)
    if not summary["has_other_load"] and (
        status["certified_count"] + status["refused_count"] + status["pending_count"]
        != bound_counts.total()
    ):
        report(
            "C5 C9",
            "the ledger's totals differ from the bound IDs",
            (status["certified_count"], status["refused_count"], bound_counts.total()),
        )
    if summary["unready_gateways"]:
        report("C23", "a gateway is unready 90 s after the last fault", summary["unready_gateways"])
    if summary["dead_names"]:
        report("C23", "a process exited without a fault", summary["dead_names"])
    return violations


def check_public_log(directory, reply_paths, *, is_secondary):
    violations, genesis = defaultdict(list), ["--genesis", directory / "genesis.json"]
    exports = sorted(directory.glob("export-*"))
    commands = [("B1 C1", ["verify", path, "--log", exports[-1]]) for path in reply_paths]
    if not is_secondary:
        state = directory / "audit-state"
        commands.append(("C17 A30", ["audit", exports[0], "--state", state]))
    for promises, arguments in commands:
        result = subprocess.run([VENIRE, *arguments, *genesis], capture_output=True, text=True)
        if result.returncode:
            violations[f"{promises}: venire {arguments[0]} failed"].append(
                (result.stdout + result.stderr)[-400:]
            )
    for kind in ("rounds", "epochs") if not is_secondary else ():
        rows = {}  # By number, because archives prune at different times.
        for path in directory.glob(f"export-*/{kind}/*.jsonl"):
            for row in read_rows(path):
                number = row["header"]["round"] if kind == "rounds" else row["epoch"]
                if rows.setdefault(number, digest := hash(repr(row))) != digest:
                    violations["C17: the exports differ"].append((kind, number))
        if not rows:
            violations["C17: the exports are empty"].append(kind)
    return violations


def print_memory(rows):
    """Print the peak anonymous RSS of each kind of process in each third of the run."""
    peaks_mib = defaultdict(lambda: [0, 0, 0])
    for index, row in enumerate(rows):
        peaks, third = (
            peaks_mib[f"{row['name'].partition('-')[0]}/{row['child']}"],
            3 * index // len(rows),
        )
        peaks[third] = max(peaks[third], round(row["size_mib"]))
    if rows:
        print("peak MiB by third:", dict(sorted(peaks_mib.items())))


def print_plain_load(calls):
    """Print the rate and the latency of the plain load. A call without an answer is infinite."""
    calls = [
        call
        for call in calls
        if call["kind"] == "post" and call["items"][0]["request_id"].startswith(PLAIN_ID_PREFIX)
    ]
    if not calls:
        return
    latencies_s = sorted(
        call["end"] - call["start"]
        if [result["state"] for result in call["results"]] == ["certified"]
        else math.inf
        for call in calls
    )
    duration_s = max(call["start"] for call in calls) - min(call["start"] for call in calls)
    print(
        f"plain load: {60 * len(calls) / duration_s:.0f} a minute,",
        f"{1 - latencies_s.count(math.inf) / len(calls):.2%} certified,",
        *(f"p{rank} {latencies_s[len(calls) * rank // 100]:.2f} s" for rank in (50, 90, 99)),
    )


def check_directory(directory):
    gc.disable()
    record = load_record(directory)
    with ThreadPoolExecutor(1) as executor:
        log_violations = executor.submit(
            check_public_log,
            directory,
            [directory / "replies.jsonl", *directory.glob("job-output.jsonl")],
            is_secondary=record["summary"]["is_secondary"],
        )
        violations = check_history(record, run_local_models(directory, record))
        print(f"the history has {len(violations)} kinds of violation", flush=True)
    violations |= log_violations.result()
    states = Counter(str(result["state"]) for call in record["calls"] for result in call["results"])
    print(f"{len(record['calls'])} calls, results:", dict(states))
    print("key probes:", dict(Counter((row["is_revoked"], row["http"]) for row in record["keys"])))
    print(
        f"{len(record['faults'])} faults: {dict(Counter(row['kind'] for row in record['faults']))}"
    )
    print(
        "erasures by age and success:",
        dict(Counter((row["age_s"], not row["error"]) for row in record["erasures"])),
    )
    print(
        "outcomes by rules version:",
        dict(Counter(reply["version"] for reply in record["replies"].values())),
    )
    print(
        "rounds:",
        record["summary"]["status"]["round"],
        "log messages:",
        record["summary"]["log_events"],
    )
    print_plain_load(record["calls"])
    print_memory(read_rows(directory / "memory.jsonl"))
    for description, subjects in violations.items():
        print(
            f"VIOLATION {description} ({len(subjects)})",
            *(f"\n    {subject!r:.400}" for subject in subjects[:6]),
        )
    return int(bool(violations))


def plant_violations(directory):
    """Each mutation changes a copy of the record, and must add a violation of its promise."""
    record = load_record(directory)
    local_outputs = run_local_models(directory, record)
    baseline = check_history(record, local_outputs)
    certified_digests = [digest for digest, reply in record["replies"].items() if reply["output"]]
    problem = {"is_problem": True, "http": None}

    submission_counts = Counter(
        item["request_id"] for call in record["calls"] for item in call["items"] if "text" in item
    )

    deleted_ids = {
        call["items"][0]["request_id"] for call in record["calls"] if call["kind"] == "delete"
    }

    def find_call(kind, state, phase="final"):
        return max(
            index
            for index, call in enumerate(record["calls"])
            if (call["kind"], call["phase"], call["tenant"]) == (kind, phase, 0)
            and (state == 410 or call["items"][0]["request_id"] not in deleted_ids)
            and call["is_complete"]
            and call["results"][0]["state"] == state
            and (
                kind != "post"
                or (
                    not call["is_async"]
                    and call["items"][0]["request_id"] in final_indices
                    and "model" not in call["items"][0]
                    and submission_counts[call["items"][0]["request_id"]] == 1
                )
            )
        )

    # Both calls are of one ID that nothing has erased.
    final_indices = {
        call["items"][0]["request_id"]: index
        for index, call in enumerate(record["calls"])
        if (call["phase"], call["tenant"]) == ("final", 0)
        and call["is_complete"]
        and call["results"][0]["state"] == "certified"
    }
    post_index = find_call("post", "certified", "load")
    final_index = final_indices[record["calls"][post_index]["items"][0]["request_id"]]
    pending = {"state": "pending", "http": 202, "members": ["request_id", "status", "text"]}
    mutations = [
        ("C2", final_index, {"reply": certified_digests[-1]}),
        ("C7", final_index, problem | {"state": 404}),
        ("C7", final_index, pending),
        ("C3", final_index, problem | {"state": 503}),
        ("T14", final_index, problem | {"state": 410}),
        ("C6", final_index, {"text": "0"}),
        ("A4", final_index, problem | {"state": 500}),
        ("B4", final_index, {"members": ["output", "request_id", "status", "text"]}),
        ("C6", post_index, problem | {"state": 409}),
        ("C9", post_index, problem | {"state": 429}),
        (
            "C8",
            post_index,
            {"state": "refused", "time": record["calls"][post_index]["start"] + 1e-4},
        ),
        ("T13", find_call("get", 410), pending | {"text": "0"}),
        ("A9", find_call("bulk", "certified", "load"), {"id": "?"}),
    ]
    missed_count = 0

    def compare_violations(promise, violations):
        nonlocal missed_count
        added = [
            name
            for name, subjects in violations.items()
            if promise in name.split(":")[0].split() and len(subjects) > len(baseline.get(name, ()))
        ]
        missed_count += not added
        print(f"planted {promise}: {added or 'MISSED'}")

    for promise, index, change in mutations:
        calls = list(record["calls"])
        calls[index] = copy.deepcopy(calls[index])
        calls[index]["results"][0] |= change
        compare_violations(promise, check_history(record | {"calls": calls}, local_outputs))
    for promise, change in (
        ("C4", {"output": {"label": "x"}}),
        ("S9", {"tenant_id": "00"}),
        ("C25", {"time": 4e9}),
    ):
        replies = record["replies"] | {
            certified_digests[0]: record["replies"][certified_digests[0]] | change
        }
        compare_violations(promise, check_history(record | {"replies": replies}, local_outputs))
    for promise, row in (
        ("T2", {"is_revoked": False, "http": 401}),
        ("T3", {"is_revoked": True, "http": 200}),
    ):
        compare_violations(
            promise, check_history(record | {"keys": [*record["keys"], row]}, local_outputs)
        )
    call = record["calls"][post_index]
    time = call["results"][0]["time"] + 0.001
    erasure = {"tenants": [0, 1, 2], "age_s": 0, "start": time, "end": time, "error": None}
    for promise in ("T15", "V1"):
        compare_violations(
            promise,
            check_history(record | {"erasures": [*record["erasures"], erasure]}, local_outputs),
        )
    compare_violations("V2", check_history(record | {"erasures": []}, local_outputs))
    summary = copy.deepcopy(record["summary"])
    for usage in summary["usage"]:
        next(row for row in usage["usage"] if row["tenant_id"] == summary["tenant_ids"][0])[
            "request_count"
        ] -= 1
    compare_violations("V3", check_history(record | {"summary": summary}, local_outputs))
    reply = next(row for row in read_rows(directory / "replies.jsonl") if "output" in row)
    reply["output"]["logits"][0] += 1
    (directory / "planted.jsonl").write_text(json.dumps(reply) + "\n")
    compare_violations(
        "B1", check_public_log(directory, [directory / "planted.jsonl"], is_secondary=True)
    )
    if job := record["job"]:
        for promise, change in (
            ("J1", {"rows": job["rows"][1:]}),
            ("J1", {"rows": [(*job["rows"][0][:2], {"label": "x"}), *job["rows"][1:]]}),
            ("J2", {"tenant_id": record["summary"]["tenant_ids"][1]}),
        ):
            compare_violations(
                promise, check_history(record | {"job": job | change}, local_outputs)
            )
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(
        (plant_violations if "--plant" in sys.argv else check_directory)(
            Path(sys.argv[1]).resolve()
        )
    )
