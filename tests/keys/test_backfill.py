"""Verification jobs outlast the backfill that started them."""

import asyncio
from unittest.mock import MagicMock

from tests.support.signed_log import create_log
from venire.replica.checkpoints import backfill

ROWS = {b"e1": b"entry", b"y1": b"payload"}


async def test_late_jobs_stage_and_discard_rows_after_the_commit(tmp_path, monkeypatch):
    def create_catch_up(receiver, *_):
        stores.append(receiver.store)
        staged_rows.append(receiver.store.stage_rows(ROWS))
        return MagicMock(run=asyncio.Event().wait)

    stores, staged_rows = [], []
    monkeypatch.setattr(backfill, "CatchUp", create_catch_up)
    await backfill.backfill_store(
        tmp_path, create_log(rules_version=4).ledger, None, None, is_complete=lambda _: True
    )
    [store] = stores
    for directory in (*staged_rows, store.stage_rows(ROWS)):
        store.discard_rows(directory)
    assert list(tmp_path.glob("**/staging/*")) == []
