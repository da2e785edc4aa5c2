"""Builds histories around the real replies of an in-memory network."""

import msgspec

from tests.support.network import TENANT_ID
from venire.cluster.chaos.history import Call, Session, hash_content
from venire.cluster.chaos.promises import RequestHistory
from venire.cluster.chaos.replies import summarize_body
from venire.protocol.api import Problem
from venire.protocol.certificate import Reply

ID_PREFIX = "0123456789abcdef"
REQUEST_ID = f"{ID_PREFIX}/0"
TEXT = "Neither party may assign this Agreement."
PENDING = Reply(request_id=REQUEST_ID, status="pending", text=TEXT)


class HistoryBuilder:
    """Each call lasts 0.5 s, and by default starts 1 s after the previous one."""

    def __init__(self, network):
        self.network = network
        self.calls = []
        self.bodies = {}
        self.session = Session(
            start_time_s=network.ledger.time_ms / 1000,
            id_prefix=ID_PREFIX,
            live_gateway_urls=["a", "b"],
        )

    def add_get(self, status, reply=None, *, start_s=None, **fields):
        start_s = len(self.calls) if start_s is None else start_s
        body = msgspec.json.encode(reply or Problem(type="", title="", status=status, detail=""))
        self.bodies[hash_content(body)] = body
        defaults = {
            "gateway_url": "a",
            "tenant_id": TENANT_ID,
            "request_id": REQUEST_ID,
            "content_type": "application/json" if reply else "application/problem+json",
            "has_retry_after": status == 429,
            "body_hash": hash_content(body),
        }
        call = Call(start_s=start_s, end_s=start_s + 0.5, status=status, **defaults | fields)
        self.calls.append(call)
        return self

    def add_post(self, status, reply=None, *, text=TEXT, deadline_ms=100, **fields):
        text_hash = hash_content(text.encode())
        return self.add_get(status, reply, text_hash=text_hash, deadline_ms=deadline_ms, **fields)

    def add_final_reads(self, reply):
        for url in self.session.live_gateway_urls:
            self.add_get(200, reply, gateway_url=url, is_final=True)
        return self

    def build_request(self):
        verifier = self.network.create_verifier()
        engines = {self.network.keys.model_id: self.network.engine}
        bodies = {key: summarize_body(body, verifier, engines) for key, body in self.bodies.items()}
        return RequestHistory(self.calls, bodies, self.session)
