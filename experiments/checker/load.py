"""An open-loop load generator that records every call and its response as JSON Lines."""

import asyncio
import hashlib
import itertools
import json
import random
import ssl
import time
from urllib.parse import quote

import aiohttp
from yarl import URL

WORDS = [
    "Agreement",
    "party",
    "shall",
    "terminate",
    "notice",
    "liability",
    "governed",
    "laws",
    "Delaware",
    "license",
    "audit",
    "insurance",
    "assign",
    "consent",
    "exclusive",
    "warranty",
    "renewal",
    "term",
    "fee",
    "paymenté",
    "“Services”",
    "契約",
]
ID_SUFFIXES = ("", "", "", "", "/a/../b", " %2F?x#y", "\u00e9\u4e2d", "\n\x00", "+;=&")
MODELS = ("second", "shipped")
PLAIN_ID_PREFIX = "plain-"


def compute_digest(data):
    return hashlib.sha256(data).hexdigest()[:20]


class Recorder:
    """Writes calls.jsonl, and each distinct text and outcome once."""

    def __init__(self, directory, config):
        """`config` is the content of cluster.json."""
        self.directory, self.api_keys, self.model_ids = directory, [], {}
        self.urls, self.ca_path = config["gateway_urls"], config.get("ca_path")
        self.files = {
            name: (directory / f"{name}.jsonl").open(
                "wb", buffering=0 if name in ("faults", "erasures") else -1
            )
            for name in ("calls", "texts", "replies", "faults", "keys", "erasures", "memory")
        }
        self.digests = set()
        context = ssl.create_default_context(cafile=self.ca_path)
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=context))

    def write_row(self, name, row):
        self.files[name].write(json.dumps(row).encode() + b"\n")

    def store_text(self, text):
        digest = compute_digest(text.encode())
        if digest not in self.digests:
            self.digests.add(digest)
            self.write_row("texts", {"digest": digest, "text": text})
        return digest

    def parse_result(self, line, http_status):
        result = {"time": time.time(), "http": http_status}
        try:
            body = json.loads(line)
        except ValueError:
            return result | {"state": "malformed", "detail": line[:200].decode(errors="replace")}
        result["id"] = body.get("request_id")
        if isinstance(body.get("status"), int):
            is_problem = all(body.get(name) for name in ("type", "title", "detail"))
            result |= {"index": body.get("index"), "detail": body.get("detail")}
            return result | {"state": body["status"], "is_problem": is_problem}
        result |= {"state": body["status"], "text": self.store_text(body["text"])}
        result["members"] = sorted(body)
        if body["status"] != "pending":
            line = line.rstrip(b"\n")
            result["reply"] = digest = compute_digest(line)
            if digest not in self.digests:
                self.digests.add(digest)
                self.files["replies"].write(line + b"\n")
        return result

    async def send_call(
        self,
        kind,
        tenant,
        gateway,
        items,
        *,
        is_async=False,
        wait_ms=0,
        timeout_s=100,
        phase="load",
    ):
        """`kind` is post, bulk, get or delete. A call that exceeds `timeout_s` disconnects.

        The phase `retry` is recorded as `final` if the response is definite.
        """
        headers = {"Authorization": f"Bearer {self.api_keys[tenant]}"}
        if is_async:
            headers["Prefer"] = "respond-async"
        bodies = [
            item | ({"model": self.model_ids[item["model"]]} if "model" in item else {})
            for item in items
        ]
        method, data = "POST", None
        if kind == "post":
            path, data = "/v1/requests", json.dumps(bodies[0])
        elif kind == "bulk":
            path, data = "/v1/bulk", json.dumps({"requests": bodies})
        elif kind == "delete":
            method, path = (
                "DELETE",
                "/v1/requests/?request_id=" + quote(items[0]["request_id"], safe=""),
            )
        else:
            method, path = kind.upper(), "/v1/requests/" + quote(items[0]["request_id"], safe="")
            path += f"?wait_ms={wait_ms}" if wait_ms else ""
        row = {
            "kind": kind,
            "tenant": tenant,
            "gateway": gateway,
            "is_async": is_async,
            "wait_ms": wait_ms,
            "phase": phase,
            "results": [],
            "http": None,
            "is_complete": False,
            "items": [
                item | ({"text": self.store_text(item["text"])} if "text" in item else {})
                for item in items
            ],
            "start": time.time(),
        }
        try:
            async with (
                asyncio.timeout(timeout_s),
                self.session.request(
                    method,
                    URL(self.urls[gateway] + path, encoded=True),
                    data=data,
                    headers=headers,
                    timeout=aiohttp.ClientTimeout(total=None),
                ) as response,
            ):
                row["http"] = response.status
                row["retry_after"] = response.headers.get("Retry-After")
                if kind == "bulk" and response.status == 200:
                    buffer = b""
                    async for chunk in response.content.iter_any():
                        *lines, buffer = (buffer + chunk).split(b"\n")
                        row["results"] += [self.parse_result(line, None) for line in lines]
                elif response.status == 204:
                    row["results"].append({"time": time.time(), "state": 204, "http": 204})
                else:
                    row["results"].append(self.parse_result(await response.read(), response.status))
                row["is_complete"] = True
        except (TimeoutError, aiohttp.ClientError, OSError) as error:
            row["error"] = type(error).__name__
        row["end"] = time.time()
        if phase == "retry" and row["is_complete"] and row["http"] not in (429, 503):
            row["phase"] = "final"
        self.write_row("calls", row)
        return row

    async def close(self):
        await self.session.close()
        for file in self.files.values():
            file.close()


class Workload:
    """Tenant 0 sends most calls, and the others reuse its IDs. The operator erases tenant 2."""

    def __init__(self, recorder, seed):
        self.recorder, self.random = recorder, random.Random(seed)
        self.counter, self.known, self.tasks = itertools.count(), [], set()
        self.gateway_count = len(recorder.urls)

    def start_task(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    def create_text(self):
        draw = self.random.random()
        if draw < 0.003:
            return ""
        word_count = 5000 if draw < 0.006 else self.random.randint(3, 60)
        return f"{next(self.counter)} " + " ".join(self.random.choices(WORDS, k=word_count))

    def create_item(self, tenant, deadlines_ms=(None, None, 5000, 20_000, 45_000)):
        item = {
            "request_id": f"r{next(self.counter)}{self.random.choice(ID_SUFFIXES)}",
            "text": self.create_text(),
        }
        if deadline_ms := self.random.choice(deadlines_ms):
            item["deadline_ms"] = deadline_ms
        if self.random.random() < 0.15:
            item["model"] = self.random.choice(MODELS)
        self.known.append((tenant, item))
        return item

    def vary_item(self, item):
        draw = self.random.random()
        if draw < 0.2:
            return item | {"text": self.create_text()}
        if draw < 0.35:
            return item | {"model": self.random.choice(MODELS)}
        if draw < 0.45:
            return item | {"deadline_ms": self.random.choice((50, 3000, 45_000))}
        return item

    def choose_gateway(self):
        return self.random.randrange(self.gateway_count)

    async def run_operation(self):
        generator, send = self.random, self.recorder.send_call
        tenant = generator.choices(range(3), (70, 15, 15))[0]
        gateway, draw = self.choose_gateway(), generator.random()
        is_async = generator.random() < 0.4
        if draw < 0.25 or not self.known:
            item = self.create_item(tenant)
            for _ in range(3):
                row = await send("post", tenant, gateway, [item], timeout_s=60)
                if row["http"] in (200, 409, 410, 429):
                    break
                gateway = self.choose_gateway()
                await asyncio.sleep(generator.random())
        elif draw < 0.40:
            item = self.create_item(tenant)
            await send("post", tenant, gateway, [item], is_async=True)
            for wait_ms in (0, generator.choice((0, 20, 3000))):
                await send(
                    "get",
                    tenant,
                    self.choose_gateway(),
                    [{"request_id": item["request_id"]}],
                    wait_ms=wait_ms,
                )
        elif draw < 0.46:
            item = self.create_item(tenant, (generator.randint(1, 600),))
            await send("post", tenant, gateway, [item], is_async=is_async)
            await send("post", tenant, self.choose_gateway(), [item])
        elif draw < 0.56:
            item = self.create_item(tenant)
            await asyncio.gather(
                *(
                    send(
                        "post",
                        tenant,
                        self.choose_gateway(),
                        [self.vary_item(item)],
                        is_async=generator.random() < 0.3,
                    )
                    for _ in range(generator.randint(2, 4))
                )
            )
        elif draw < 0.68:
            item = self.create_item(tenant)
            await send("post", tenant, gateway, [item], timeout_s=generator.uniform(0.005, 0.3))
            await asyncio.sleep(generator.uniform(0, 0.15))
            if generator.random() < 0.8:
                gateway = gateway if generator.random() < 0.7 else self.choose_gateway()
                await send("post", tenant, gateway, [self.vary_item(item)], is_async=is_async)
        elif draw < 0.71:
            items = [
                self.create_item(tenant, (20_000, 45_000, 45_000, 300))
                for _ in range(generator.randint(2, 25))
            ]
            items += [
                self.vary_item(generator.choice(items)) for _ in range(generator.randint(0, 2))
            ]
            timeout_s = 100 if generator.random() < 0.8 else generator.uniform(0.01, 0.5)
            await send("bulk", tenant, gateway, items, is_async=is_async, timeout_s=timeout_s)
        elif draw < 0.7107:  # One batch of these spans several entries.
            items = [self.create_item(tenant, (120_000,)) for _ in range(600)]
            await send("bulk", tenant, gateway, items, is_async=is_async, timeout_s=130)
        elif draw < 0.76:
            await self.race_deletion(tenant, gateway, is_async)
        else:
            await self.revisit_request(gateway, is_async)

    async def race_deletion(self, tenant, gateway, is_async):
        """DELETE an ID before or during its submission, and then read and submit it again."""
        generator, send = self.random, self.recorder.send_call
        item = self.create_item(tenant)
        key = [{"request_id": item["request_id"]}]
        if generator.random() < 0.7:
            self.start_task(send("post", tenant, gateway, [item], is_async=is_async))
            await asyncio.sleep(generator.choice((0, 0.02, 0.1, 2.2)))
        await send("delete", tenant, self.choose_gateway(), key)
        await send("get", tenant, self.choose_gateway(), key)
        await send("post", tenant, self.choose_gateway(), [item | {"text": self.create_text()}])

    async def revisit_request(self, gateway, is_async):
        generator, send = self.random, self.recorder.send_call
        tenant, item = self.known[-1 - int(len(self.known) ** generator.random()) % len(self.known)]
        key, draw = [{"request_id": item["request_id"]}], generator.random()
        if draw < 0.45:
            await send("get", tenant, gateway, key, wait_ms=generator.choice((0, 0, 30, 2000)))
        elif draw < 0.75:
            await send("post", tenant, gateway, [self.vary_item(item)], is_async=is_async)
        elif draw < 0.88:
            await send("delete", tenant, gateway, key)
            await asyncio.gather(
                *(send("get", tenant, index, key) for index in range(self.gateway_count))
            )
            await send(
                "post", tenant, self.choose_gateway(), [self.vary_item(item)], is_async=is_async
            )
        else:
            await send("get", (tenant + 1) % 3, gateway, key)
            await send(
                "post",
                (tenant + 1) % 3,
                gateway,
                [item | {"text": self.create_text()}],
                is_async=is_async,
            )

    def start_overload(self):
        """Tenant 0 sends large texts with short deadlines, in waiting and asynchronous calls."""
        for index in range(12):
            items = [
                {
                    "request_id": f"o{next(self.counter)}",
                    "deadline_ms": 1500,
                    "text": f"{index} " + "liability shall be capped " * 600,
                }
                for _ in range(50)
            ]
            self.known += [(0, item) for item in items[:3]]
            self.start_task(
                self.recorder.send_call(
                    "bulk", 0, self.choose_gateway(), items, is_async=index % 4 == 0
                )
            )

    async def run(self, duration_s, rate_per_s):
        for request_id in (".", "..", "/", "%", "\u00e9" * 128, "E\u0301", "\u00c9"):
            self.known.append((0, {"request_id": request_id, "text": self.create_text()}))
            self.start_task(
                self.recorder.send_call("post", 0, self.choose_gateway(), [self.known[-1][1]])
            )
        await self.start_operations(self.run_operation, duration_s, rate_per_s)

    async def run_plain_load(self, duration_s, rate_per_s):
        """Tenant 0 sends new IDs, to the light gateways if there are any. The rate has a ramp."""
        first_gateway = 3 if self.gateway_count > 5 else 0

        async def send_request():
            text = " ".join(self.random.choices(WORDS, k=self.random.randint(3, 60)))
            item = {"request_id": f"{PLAIN_ID_PREFIX}{next(self.counter)}", "text": text}
            gateway = self.random.randrange(first_gateway, self.gateway_count)
            await self.recorder.send_call("post", 0, gateway, [item], timeout_s=15)

        if rate_per_s:
            for step in range(1, 6):
                await self.start_operations(send_request, 1, rate_per_s * step / 6)
            await self.start_operations(send_request, duration_s - 5, rate_per_s)

    async def start_operations(self, operation, duration_s, rate_per_s):
        next_time_s = time.monotonic()
        end_time_s = next_time_s + duration_s
        while next_time_s < end_time_s:
            next_time_s += self.random.expovariate(rate_per_s)
            if (delay_s := next_time_s - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            self.start_task(operation())
