"""Member selection, with connections whose heartbeats follow a script."""

import asyncio
import itertools

from venire.log.config import LogClientConfig
from venire.log.failover import MemberPool
from venire.log.messages import Heartbeat
from venire.runtime import cancel_tasks
from venire.transport.authority import create_authority, issue_tls_files


class ScriptedConnection:
    is_open = True
    is_silent = False
    heartbeat = Heartbeat(0, b"", "")

    def __init__(self, member_index, is_stalled):
        self.member_index = member_index
        self.round_trip_ms = 10 * member_index
        self.check_count = 0
        self._is_stalled = is_stalled

    def check_silence(self):
        self.check_count += 1
        if not self._is_stalled(self.member_index, self.check_count):
            self.heartbeat = Heartbeat(self.check_count, b"", "")


async def list_selections(directory, is_stalled):
    """Return the indices of the members that are selected in turn during 200 checks."""
    tls = issue_tls_files(create_authority(), directory, role="gateway", name="gateway-0")
    pool = MemberPool(LogClientConfig(("log.invalid:1",) * 3, attempt_timeout_s=0.002), tls)
    for index, member in enumerate(pool._members):
        member.connection = connection = ScriptedConnection(index, is_stalled)
    pool._select_route()
    task, indices = asyncio.create_task(pool._check_members()), []
    while connection.check_count < 200 and not task.done():
        indices.append(pool._route[1].member_index)
        await asyncio.sleep(0)
    await cancel_tasks(task)
    return [index for index, _ in itertools.groupby(indices)]


async def test_lagging_member_is_left_and_not_selected_again_at_once(tmp_path):
    selections = await list_selections(tmp_path, lambda index, count: index == 0 and count < 10)
    assert selections == [0, 1]


async def test_members_that_lag_in_turn_cause_few_failovers(tmp_path):
    selections = await list_selections(tmp_path, lambda index, count: count // 8 % 3 == index)
    assert 2 <= len(selections) <= 5


async def test_idle_member_whose_heartbeat_precedes_a_check_is_not_counted_twice(tmp_path):
    class IdleConnection(ScriptedConnection):
        heartbeat = Heartbeat(0, b"", "", is_idle=True)

        def get_heartbeat_age_s(self):
            ages_s.append(self.member_index)
            return self.member_index

    tls = issue_tls_files(create_authority(), tmp_path, role="gateway", name="gateway-0")
    pool = MemberPool(LogClientConfig(("log.invalid:1",) * 2, attempt_timeout_s=0.002), tls)
    for index, member in enumerate(pool._members):
        member.connection = IdleConnection(index, lambda *_: True)
    task, ages_s = asyncio.create_task(pool._check_members()), []
    while len(ages_s) < 2 and not task.done():
        await asyncio.sleep(0)
    await cancel_tasks(task)
    fresh_count, stale_count = (member.connection.check_count for member in pool._members)
    assert stale_count == 2 * fresh_count > 0
