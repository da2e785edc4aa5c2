"""The CPU time per HTTPS request of four HTTP servers, with a handler like a frontend's.

    pip install granian uvicorn
    python -m experiments.http_servers --rate 500

Requests arrive at random. Each waits for the next of a series of batches, and gets 4.4 kB.
The results are in journal/http-servers.md.
"""

import asyncio
import hashlib
import os
import random
import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import httptools
import msgspec
import psutil
import uvloop
from aiohttp import web

BATCH_INTERVAL_S = 0.05
REPLY = {"text": "a" * 4_400}
BODY = msgspec.json.encode({"request_id": "a" * 32, "text": "The supplier shall pay. " * 12})
REQUEST = (
    b"POST /v1/requests HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer key\r\n"
    b"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%b" % (len(BODY), BODY)
)
waiting_futures = []


def finish_batch():
    for future in waiting_futures:
        future.set_result(None)
    waiting_futures.clear()


async def compute_response(authorization, body):
    hashlib.sha256(authorization).digest()
    msgspec.json.decode(body)
    loop = asyncio.get_running_loop()
    if not waiting_futures:
        loop.call_later(BATCH_INTERVAL_S, finish_batch)
    waiting_futures.append(future := loop.create_future())
    await future
    return msgspec.json.encode(REPLY)


async def serve_asgi(scope, receive, send):
    message, body = {"more_body": True}, b""
    while message.get("more_body"):
        body += (message := await receive())["body"]
    data = await compute_response(dict(scope["headers"])[b"authorization"], body)
    headers = [(b"content-type", b"application/json"), (b"content-length", b"%d" % len(data))]
    await send({"type": "http.response.start", "status": 200, "headers": headers})
    await send({"type": "http.response.body", "body": data})


async def serve_aiohttp(request):
    data = await compute_response(request.headers["Authorization"].encode(), await request.read())
    return web.Response(body=data, content_type="application/json")


class BareProtocol(asyncio.Protocol):
    """The floor for Python: it has no limits, timeouts, pipelining or errors."""

    def connection_made(self, transport):
        self._transport, self._headers, self._body = transport, {}, b""
        self.data_received = httptools.HttpRequestParser(self).feed_data

    def on_header(self, name, value):
        self._headers[name.lower()] = value

    def on_body(self, body):
        self._body += body

    def on_message_complete(self):
        self._task = asyncio.create_task(self._send_response())

    async def _send_response(self):
        data, self._body = await compute_response(self._headers[b"authorization"], self._body), b""
        self._transport.write(
            b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(data), data)
        )


def run_server(name, port, certificate_path, key_path):
    async def serve_forever():
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(certificate_path, key_path)
        factory = BareProtocol
        if name == "aiohttp":
            factory = web.Server(serve_aiohttp, access_log=None, handler_cancellation=True)
        await asyncio.get_running_loop().create_server(factory, "127.0.0.1", port, ssl=context)
        await asyncio.Event().wait()

    uvloop.run(serve_forever())


def build_command(name, port, certificate_path, key_path):
    application = "experiments.http_servers:serve_asgi"
    options = f"--port {port} --log-level error --loop uvloop --ssl-keyfile {key_path}"
    if name == "granian":
        options += f" --ssl-certificate {certificate_path} --interface asginl --http 1"
    elif name == "uvicorn":
        options += f" --ssl-certfile {certificate_path} --http httptools --lifespan off"
    else:
        arguments = name, port, str(certificate_path), str(key_path)
        return ["-c", f"from experiments.http_servers import run_server; run_server{arguments}"]
    return ["-m", name, *options.split(), application]


async def measure_cpu_time_us(server, port, certificate_path, rate, duration_s):
    async def send_request():
        reader, writer = await connections.get()
        writer.write(REQUEST)
        assert (await reader.readuntil(b'"}')).startswith(b"HTTP/1.1 200")
        connections.put_nowait((reader, writer))

    def read_cpu_time_s():
        return sum(sum(item.cpu_times()[:2]) for item in (server, *server.children(recursive=True)))

    connections, context = asyncio.Queue(), ssl.create_default_context(cafile=certificate_path)
    while connections.qsize() < 2 * rate * BATCH_INTERVAL_S:
        try:
            connections.put_nowait(
                await asyncio.open_connection("127.0.0.1", port, ssl=context, server_hostname="a")
            )
        except ConnectionRefusedError:
            assert server.poll() is None
            await asyncio.sleep(0.2)
    await send_request()
    start_cpu_time_s, send_time_s = read_cpu_time_s(), time.monotonic()
    async with asyncio.TaskGroup() as group:
        for _ in range(request_count := int(rate * duration_s)):
            send_time_s += random.expovariate(rate)
            await asyncio.sleep(max(send_time_s - time.monotonic(), 0))
            group.create_task(send_request())
    return 1e6 * (read_cpu_time_s() - start_cpu_time_s) / request_count


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(["aiohttp", "uvicorn", "granian", "bare"]))
@click.option("--rate", default=500, help="Requests a second.")
@click.option("--duration", "duration_s", default=6.0)
def main(names, rate, duration_s):
    with TemporaryDirectory() as directory:
        paths = Path(directory, "certificate.pem"), Path(directory, "key.pem")
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=a "
            f"-addext subjectAltName=DNS:a -out {paths[0]} -keyout {paths[1]}"
        )
        subprocess.run(command.split(), check=True, capture_output=True)
        for name in names or ("aiohttp", "uvicorn", "granian", "bare"):
            with socket.create_server(("127.0.0.1", 0)) as free_socket:
                port = free_socket.getsockname()[1]
            command = [sys.executable, *build_command(name, port, *paths)]
            server = psutil.Popen(command, start_new_session=True)
            try:
                time_us = uvloop.run(measure_cpu_time_us(server, port, paths[0], rate, duration_s))
            finally:
                os.killpg(server.pid, 9)
                server.wait()
            click.echo(f"{name}: {time_us:.0f} µs per request")


if __name__ == "__main__":
    main()
