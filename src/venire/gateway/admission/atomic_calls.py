"""Collects the submissions of each atomic call, so that one decision can admit them all."""

from typing import TypeAlias

from venire.feed.calls import Caller, Submit
from venire.feed.interface import CallKey

_GroupKey: TypeAlias = tuple[Caller, int | None]


class AtomicCalls:
    def __init__(self) -> None:
        # Those of the incomplete calls. A value may be replaced.
        self.submits: dict[CallKey, Submit] = {}
        self._call_keys: dict[_GroupKey, dict[CallKey, None]] = {}

    def add_submit(self, caller: Caller, submit: Submit) -> list[Submit]:
        """Return all submissions of the call if `submit` is its last, and otherwise none."""
        call_key, group_key = (caller, submit.read.call_id), (caller, submit.group_id)
        self.submits[call_key] = submit
        call_keys = self._call_keys.setdefault(group_key, {})
        call_keys[call_key] = None
        if len(call_keys) < submit.atomic_count:
            return []
        return [self.submits.pop(key) for key in self._call_keys.pop(group_key)]

    def discard_submit(self, call_key: CallKey) -> None:
        if submit := self.submits.pop(call_key, None):
            group_key = call_key[0], submit.group_id
            del self._call_keys[group_key][call_key]
            if not self._call_keys[group_key]:
                del self._call_keys[group_key]
