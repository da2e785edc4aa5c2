"""Random faults on a minority of each role, until the requested duration has passed.

The first process of each role is never killed, so that its memory use covers the whole run.
"""

import time
from contextlib import AbstractContextManager, ExitStack
from typing import Final, get_args

from venire.cluster.chaos.injector import DiskState
from venire.cluster.chaos.namespaces import CLIENTS, NODES
from venire.cluster.chaos.trial import Trial

_FAULT_RANGE_S: Final = (0.2, 12.0)
_COPY_PROBABILITY: Final = 0.2


def run_scenario(trial: Trial) -> None:
    random, end_s = trial.random, trial.clock.measure_offset() + trial.duration_s
    trial.injector.copy_disks(*filter(_is_killable, trial.operators))
    while trial.clock.measure_offset() < end_s:
        minority = [
            random.choice(trial.gateways),
            random.choice(trial.log_members),
            *random.sample(trial.signers, 2),
        ]
        names = random.sample(minority, random.randint(1, len(minority)))
        cut_count = random.randint(1, len(names)) if random.random() < 0.4 else 0
        faults = [_choose_process_fault(trial, name) for name in names[cut_count:]]
        if cut_count:
            faults.append(_choose_partition(trial, names[:cut_count]))
        if random.random() < 0.2:
            faults.append(trial.injector.kill_processes(*trial.sample_nodes(0.1)))
        with ExitStack() as stack:
            for fault in faults:
                stack.enter_context(fault)
            time.sleep(random.uniform(*_FAULT_RANGE_S))
        trial.wait_for_recovery()
        if random.random() < _COPY_PROBABILITY:
            trial.injector.copy_disks(*filter(_is_killable, names[:1]))


def _is_killable(name: str) -> bool:
    return not name.endswith("-0")


def _choose_process_fault(trial: Trial, name: str) -> AbstractContextManager[None]:
    if _is_killable(name) and trial.random.random() < 0.7:
        [disk] = trial.random.choices(get_args(DiskState), weights=(7, 2, 1))
        return trial.injector.kill_processes(name, disk=disk)
    return trial.injector.pause_processes(name)


def _choose_partition(trial: Trial, names: list[str]) -> AbstractContextManager[None]:
    others = [name for name in (*trial.operators, NODES, CLIENTS) if name not in names]
    if trial.random.random() < 0.5:
        others = trial.random.sample(others, trial.random.randint(1, len(others)))
    sides = trial.random.sample([names, others], 2)
    return trial.injector.partition_network(*sides, is_one_way=trial.random.random() < 0.5)
