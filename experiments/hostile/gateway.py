"""A gateway with the product's replica, relays and registrar, and a script for a scheduler.

It knows which nodes are its colluders, but holds no node's or signer's key: every signature
comes from another process.
"""

import asyncio
import logging
import secrets
from dataclasses import dataclass, replace
from itertools import count, islice

import msgspec

from tests.support.entries import build_binding
from venire.archive.follower import Follower
from venire.archive.membership import MembershipService
from venire.archive.reads.answers import AnswerReader
from venire.clock import read_clock_ms
from venire.config import load_config
from venire.feed.calls import Read
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.links import RelayConnection, deliver_message
from venire.gateway.delivery.registrar import Registrar
from venire.gateway.delivery.relay import fork_relays
from venire.gateway.delivery.sender import TaskSender
from venire.gateway.frontend.replies import build_reply
from venire.node.config import Identity
from venire.protocol import bls, entries, messages, requests
from venire.protocol.certificate import decode_reply
from venire.protocol.committee import encode_bitmap
from venire.protocol.eligibility import EligibleSet
from venire.protocol.errors import VerificationError
from venire.protocol.evidence import Draw, Evidence, compute_commitment
from venire.protocol.limits import MAX_DEADLINE_MS, SEGMENT_COUNT
from venire.protocol.payloads import hash_items
from venire.protocol.policy import decode_genesis
from venire.protocol.verifier import Verifier
from venire.replica.pools import VerifierPools
from venire.service import run_service
from venire.tenancy.inputs import commit_input
from venire.tenancy.keyring import Keyring
from venire.transport.compression import compress_inputs, decode_claim_outputs

HOSTILE_GATEWAY_NAME = "gateway-1"
TENANT_ID = bytes(16)
TEXT = b"This Agreement is governed by the laws of the State of Delaware."
FORGED_SEGMENT = SEGMENT_COUNT - 1
TIMEOUT_S = 60


@dataclass(frozen=True)
class Request:
    tenant_id: bytes
    request_id: str
    text: bytes
    key: bytes
    salt: bytes
    input_commitment: bytes
    input_root: bytes


@dataclass(frozen=True)
class Attempt:
    """One executed request. `values` holds the input of each segment, and then the output."""

    request: Request
    model_id: bytes
    values: tuple
    roots: tuple
    worker_keys: tuple
    worker_signatures: tuple
    excluded: bytes
    nonce: bytes = b""
    commitment: bytes = b""

    def renew_nonce(self):
        nonce = secrets.token_bytes(32)
        commitment = compute_commitment(
            nonce=nonce,
            model_id=self.model_id,
            roots=self.roots,
            worker_signatures=self.worker_signatures,
            excluded=self.excluded,
        )
        return replace(self, nonce=nonce, commitment=commitment)


def clear_draw_position(entry):
    """A log member does that to a late settlement."""
    is_settlement = isinstance(entry, entries.Certify)
    return msgspec.structs.replace(entry, draw_position=0) if is_settlement else entry


class HostileGateway:
    def __init__(self, config, pools):
        self.follower = Follower(config, pools)
        self.ledger = self.follower.ledger
        self.membership = MembershipService(
            self.follower, lambda command: self.registrar.handle_command(command)
        )
        self.registrar = Registrar(self.follower, {}, self.membership.handle_event)
        self.sender = TaskSender(config, self.registrar.links, self.ledger.membership.epoch)
        # Model downloads need no pacing on loopback.
        self.dishonest_keys = set()
        self._excluded = b""
        self.model_id = self.ledger.genesis.policy.models[0].compute_model_id()
        # With the shared secret, honest gateways would take the pending requests over, and evict
        # the colluders that forge them.
        self._keyring = Keyring(secrets.token_bytes(32))
        self._reader = AnswerReader(self.ledger, self._keyring)
        self._task_ids = count(1)
        self._replies = {}
        self._verdicts = {}

    @property
    def roster(self):
        return self.ledger.membership.epoch.roster

    @property
    def eligible(self):
        return EligibleSet(self.ledger.membership.epoch, self.ledger.header, self._excluded)

    def choose_eligible_set(self, *, is_adversarial):
        """Exclude nobody, or every honest member, from the attempts that are executed next."""
        keys = set(self.roster) - self.dishonest_keys if is_adversarial else ()
        self._excluded = self.ledger.membership.epoch.encode_excluded(keys)
        return self._excluded

    def handle_events(self, events):
        for link, message in events:
            if isinstance(message, messages.TaskReply):
                self._replies.pop((message.task_id, link.join.public_key)).set_result(message)
            elif not self.sender.handle_message(link, message):
                self.registrar.handle_message(link, message)
            if isinstance(message, messages.Ready):
                link.model_ids = message.model_ids  # The registrar drops unlisted models.

    async def follow_rounds(self):
        async for update in self.follower.follow_rounds():
            self.registrar.handle_round()
            self.membership.handle_round()
            for logged in update.completed.entries:
                if future := self._verdicts.pop(clear_draw_position(logged.entry), None):
                    future.set_result(logged)

    async def append_entries(self, records):
        """Append distinct (entry, payload) records, and return them with the signers' verdicts."""
        futures = [
            self._verdicts.setdefault(clear_draw_position(entry), asyncio.Future())
            for entry, _ in records
        ]
        async with asyncio.timeout(TIMEOUT_S):
            await asyncio.gather(*(self.follower.append_entry(*record) for record in records))
            await self.follower.append_entry(entries.Sync(secrets.token_bytes(32)))
            return await asyncio.gather(*futures)

    async def append_entry(self, entry, payload=b""):
        return (await self.append_entries([(entry, payload)]))[0]

    def create_request(self, request_id, *, text=TEXT, tenant_id=TENANT_ID):
        key = requests.compute_request_key(tenant_id, request_id)
        _, salt, commitment = commit_input(self._keyring, key, text)
        tree = requests.build_input_tree(request_keys=[key], input_commitments=[commitment])
        return Request(tenant_id, request_id, text, key, salt, commitment, tree.root)

    async def bind_request(self, request, model_id=None):
        payload = self._keyring.encrypt_inputs([request.tenant_id], [request.text])
        accept = build_binding(
            self.ledger.header,
            payload,
            gateway=HOSTILE_GATEWAY_NAME,
            model_id=model_id or self.model_id,
            request_keys=(request.key,),
            input_commitments=(request.input_commitment,),
            deadlines_ms=(self.ledger.time_ms + MAX_DEADLINE_MS,),
        )
        await self.append_entry(accept, payload)
        return request

    def choose_node(self, *, is_dishonest):
        keys = [key for key in self.roster if (key in self.dishonest_keys) == is_dishonest]
        return secrets.choice(keys)

    async def ask_nodes(self, public_keys, request, **task_fields):
        task = messages.Task(
            task_id=next(self._task_ids),
            sent_ms=read_clock_ms(),
            ttl_ms=TIMEOUT_S * 1000,
            keyed_salts=(request.key + request.salt,),
            input_segment_index=task_fields["segment_index"],
            **task_fields,
        )
        futures = [
            self._replies.setdefault((task.task_id, key), asyncio.Future()) for key in public_keys
        ]
        deliver_message(compress_inputs(task), [self.registrar.links[key] for key in public_keys])
        return await asyncio.wait_for(asyncio.gather(*futures), TIMEOUT_S)

    async def execute_request(self, request, *, is_forged, model_id=None):
        model_id = model_id or self.model_id
        values, roots, worker_keys, signatures = [(request.text,)], [request.input_root], [], []
        for index in range(SEGMENT_COUNT):
            key = self.choose_node(is_dishonest=is_forged and index == FORGED_SEGMENT)
            (claim,) = await self.ask_nodes(
                [key], request, model_id=model_id, segment_index=index, draw=None, inputs=values[-1]
            )
            outputs = decode_claim_outputs(
                claim, request_count=1, max_size_bytes=messages.MAX_TASK_DATA_SIZE_BYTES
            )
            tree = requests.build_activation_tree(
                keyed_salts=[request.key + request.salt], activations=outputs
            )
            values.append(outputs)
            roots.append(tree.root)
            worker_keys.append(key)
            signatures.append(claim.signature)
        fields = map(tuple, (values, roots, worker_keys, [bls.sum_signatures(signatures)]))
        return Attempt(request, model_id, *fields, self._excluded).renew_nonce()

    async def prepare_forgery(self, request_id=None):
        request = await self.bind_request(self.create_request(request_id or secrets.token_hex(8)))
        return await self.execute_request(request, is_forged=True)

    async def commit_attempts(self, attempts):
        """Return (attempt, draw) for each commit that the signers accept."""
        verdicts = await self.append_entries(
            [(entries.Commit(item.commitment, HOSTILE_GATEWAY_NAME), b"") for item in attempts]
        )
        tables = self.ledger.tables
        return [
            (
                item,
                Draw(
                    item.commitment,
                    tables.signatures[tables.open_commits.rows[item.commitment].round],
                ),
            )
            for item, logged in zip(attempts, verdicts, strict=True)
            if logged.is_valid
        ]

    async def commit_attempt(self, attempt):
        """Return the draw. A commit beyond the budget is repeated in the next second."""
        if not (pairs := await self.commit_attempts([attempt])):
            second = self.ledger.time_ms // 1000
            await self.follower.wait_until(lambda: self.ledger.time_ms // 1000 > second)
            pairs = await self.commit_attempts([attempt])
        ((_, draw),) = pairs
        return draw

    def list_members(self, seed, segment_index=FORGED_SEGMENT, rank_count=None):
        return list(islice(self.eligible.rank_committee(Draw(**seed), segment_index), rank_count))

    def list_ranks(self, members, *, is_dishonest):
        return [
            rank for rank, key in enumerate(members) if (key in self.dishonest_keys) == is_dishonest
        ]

    async def build_settlement(self, attempt, draw, *, last_ranks=None, seed=None):
        """Collect honest quorums, except that `last_ranks` vote on the last segment if given."""
        request, rule = attempt.request, self.eligible.rule

        async def collect_votes(index):
            members = self.list_members(seed or msgspec.structs.asdict(draw), index)
            ranks = rule.find_quorum(self.list_ranks(members, is_dishonest=False))
            if last_ranks and index == FORGED_SEGMENT:
                ranks = last_ranks
            votes = await self.ask_nodes(
                [members[rank] for rank in ranks],
                request,
                model_id=attempt.model_id,
                segment_index=index,
                draw=draw,
                inputs=attempt.values[index],
            )
            assert {vote.output_root for vote in votes} == {attempt.roots[index + 1]}
            return encode_bitmap(ranks), bls.aggregate_signatures(vote.signature for vote in votes)

        results = await asyncio.gather(*map(collect_votes, range(SEGMENT_COUNT)))
        bitmaps, aggregates = zip(*results, strict=True)
        payload = self._keyring.encrypt_outputs([request.key], [request.salt], attempt.values[-1])
        evidence = Evidence(
            nonce=attempt.nonce,
            model_id=attempt.model_id,
            roots=attempt.roots,
            workers=tuple(map(self.ledger.membership.epoch.indices.get, attempt.worker_keys)),
            worker_signatures=attempt.worker_signatures,
            bitmaps=bitmaps,
            aggregates=(bls.sum_signatures(aggregates),),
            excluded=attempt.excluded,
        )
        draw_round = self.ledger.tables.open_commits.rows[attempt.commitment].round
        settle = entries.Certify(
            evidence=evidence,
            randomness=draw.randomness,
            request_keys=(request.key,),
            input_commitments=(request.input_commitment,),
            payload_hash=entries.hash_payload(payload),
            items_hash=hash_items(payload),
            draw_position=self.ledger.get_header(draw_round).log_position,
        )
        return settle, payload

    async def settle_attempt(self, attempt, draw, **options):
        return await self.append_entry(*await self.build_settlement(attempt, draw, **options))

    def get_reply(self, request):
        state = self.ledger.requests.get_state(request.key)
        answer = self._reader.build_answer(Read(0, request.tenant_id, request.key, False), state)
        reply = build_reply(
            answer, tenant_id=request.tenant_id, request_id=request.request_id, model_input=None
        )
        return decode_reply(msgspec.json.encode(reply))

    def find_verification_error(self, reply):
        try:
            Verifier(self.ledger.genesis, self.ledger.tables.epochs.get).verify_reply(reply)
        except VerificationError as error:
            return error
        return None


def read_dishonest_keys(cluster):
    names = [item.name for item in cluster.list_processes("node") if item.strategy]
    paths = map(cluster.layout.get_identity_path, names)
    return {msgspec.json.decode(path.read_bytes(), type=Identity).join.public_key for path in paths}


def run_hostile_gateway(cluster, script):
    """Be the cluster's hostile gateway in this process until `script(gateway)` returns."""
    config = load_config(GatewayConfig, cluster.layout.get_config_path(HOSTILE_GATEWAY_NAME))
    genesis = decode_genesis(config.genesis_path.read_bytes())
    model_id, node_count = genesis.policy.models[0].compute_model_id(), genesis.policy.planned_size
    pools = VerifierPools(config)
    relay_sockets = fork_relays(config, network_id=genesis.compute_network_id())

    async def serve():
        logging.getLogger().setLevel(logging.ERROR)
        gateway = HostileGateway(config, pools)
        follower = gateway.follower
        relays = [RelayConnection(gateway).run(end) for end in relay_sockets]
        loops = (
            follower.append_barriers,
            follower.monitor_catch_up,
            gateway.membership.run,
            gateway.follow_rounds,
            gateway.sender.run,
        )
        async with asyncio.TaskGroup() as group:
            replica = group.create_task(follower.run(*relays, *(run() for run in loops)))
            while gateway.registrar.count_serving_nodes(model_id) < node_count:
                await asyncio.sleep(0.5)
            gateway.dishonest_keys = read_dishonest_keys(cluster)
            await script(gateway)
            replica.cancel()

    run_service(serve(), name=config.name)
