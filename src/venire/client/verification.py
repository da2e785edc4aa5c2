"""Verifies a gateway's replies with epoch records fetched from that same gateway.

Each gateway has its own records and caches, so false records fail only their sender's replies.
"""

import asyncio
from collections.abc import Iterable
from contextlib import aclosing, suppress
from typing import Final

from venire.client.endpoint import Endpoint
from venire.client.errors import UnavailableError
from venire.protocol.api import LogHead
from venire.protocol.certificate import Certificate, Reply
from venire.protocol.entries import PublicRound
from venire.protocol.epochs import CHECKPOINT_INTERVAL, EpochRecord, list_required_epochs
from venire.protocol.errors import MissingEpochError, ModelMismatchError, VerificationError
from venire.protocol.policy import DEFAULT_MODEL_ALIAS, Genesis
from venire.protocol.verifier import Verifier

_MAX_RECORD_COUNT: Final = 4 * CHECKPOINT_INTERVAL
# A verifier's caches of batches and epochs can reach 80 MB, and a job has one for each gateway and
# worker. It rarely meets a batch or an epoch again, so they are cleared at these counts.
_MAX_REPLY_COUNT: Final = 8_192
_MAX_FETCH_COUNT: Final = 8


class OnlineVerifier:
    def __init__(self, endpoint: Endpoint, genesis: Genesis, tenant_id: bytes) -> None:
        self._endpoint = endpoint
        self._genesis = genesis
        self._tenant_id = tenant_id
        self._fetch_lock = asyncio.Lock()
        self._discard_records()

    async def verify_reply(self, reply: Reply, *, model: str | None = None) -> Reply:
        self._reply_count += 1
        if self._reply_count > _MAX_REPLY_COUNT:
            self._clear_caches()
        try:
            with suppress(MissingEpochError, ModelMismatchError):
                return self._verifier.verify_reply(reply, tenant_id=self._tenant_id, model=model)
            # The epoch number comes from a header whose signature has been verified.
            assert isinstance(reply.certificate, Certificate)
            header = reply.certificate.draw.header
            verifier = await self._fetch_records(epoch := header.epoch)
            if model == DEFAULT_MODEL_ALIAS and not verifier.has_model_name(header, model):
                model = None  # Only the gateways know the tenant's default model.
            with suppress(ModelMismatchError):
                return verifier.verify_reply(reply, tenant_id=self._tenant_id, model=model)
            # The model may have been given the name since the answer.
            latest = await self._fetch_latest_round()
            verifier = await self._fetch_records(epoch, latest.header.epoch)
            verifier.add_model_names(latest.header, latest.signature)
            return verifier.verify_reply(reply, tenant_id=self._tenant_id, model=model)
        except VerificationError as error:
            self._discard_records()
            raise VerificationError(
                f"the reply of {self._endpoint.url} does not verify: {error}"
            ) from error

    async def collect_records(self, replies: Iterable[Reply]) -> list[EpochRecord]:
        """Return the records that `replies` need, having verified one reply of each epoch."""
        samples = {
            reply.certificate.draw.header.epoch: reply
            for reply in replies
            if isinstance(reply.certificate, Certificate)
        }
        records: dict[int, EpochRecord] = {}
        for epoch in sorted(samples, reverse=True):
            await self.verify_reply(samples[epoch])
            records |= self._records
        return [records[number] for number in sorted(records)]

    def _discard_records(self) -> None:
        self._records: dict[int, EpochRecord] = {}
        self._verifier = Verifier(self._genesis, self._records.get)
        self._reply_count = self._fetch_count = 0

    def _clear_caches(self) -> None:
        self._verifier.clear_caches()
        self._reply_count = self._fetch_count = 0

    async def _fetch_latest_round(self) -> PublicRound:
        head = await self._endpoint.fetch_value("/v1/log/head", LogHead)
        path = f"/v1/log/rounds?first={head.round}&count=1"
        return await self._endpoint.fetch_value(path, PublicRound)

    async def _fetch_records(self, *epochs: int) -> Verifier:
        """Return a verifier that holds the records from the last checkpoint up to each epoch."""
        async with self._fetch_lock:
            if len(self._records) > _MAX_RECORD_COUNT:
                self._discard_records()
            self._fetch_count += any(epoch not in self._records for epoch in epochs)
            if self._fetch_count > _MAX_FETCH_COUNT:
                self._clear_caches()
            records, verifier = self._records, self._verifier
            for epoch in epochs:
                await self._add_records(records, epoch)
            return verifier

    async def _add_records(self, records: dict[int, EpochRecord], epoch: int) -> None:
        numbers = list_required_epochs(epoch)
        number = next((number for number in numbers if number not in records), None)
        if number is None:
            return
        path = f"/v1/log/epochs?first={number}&count={epoch + 1 - number}"
        async with aclosing(self._endpoint.stream_lines(path)) as lines:
            async for line in lines:
                if number > epoch:
                    break
                records[number] = self._endpoint.decode_value(line, EpochRecord)
                number += 1
        if number <= epoch:
            raise UnavailableError(f"{self._endpoint.url} has no record of epoch {number}")
