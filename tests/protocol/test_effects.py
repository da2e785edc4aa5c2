from random import Random

import pytest

from venire.protocol.effects import (
    Binding,
    OutcomeRun,
    RoundEffects,
    decode_effects,
    encode_effects,
)
from venire.protocol.limits import MAX_BATCH_SIZE, MAX_CERTIFIED_BATCH_SIZE


def generate_effects(random, rules_version):
    def draw_below(limit):
        return random.choice((0, limit - 1, random.randrange(limit)))

    def repeat(generate):
        return [generate() for _ in range(random.randrange(4))]

    leaf_count = MAX_CERTIFIED_BATCH_SIZE if rules_version >= 4 else MAX_BATCH_SIZE
    run_limits = (2**53, MAX_BATCH_SIZE, 2**53, leaf_count, MAX_BATCH_SIZE + 1)
    runs = repeat(lambda: OutcomeRun(*map(draw_below, run_limits)))
    effects = RoundEffects(runs, repeat(lambda: draw_below(2**53)), [])
    if rules_version < 4:
        return effects
    binding_limits = (2**53, 2**MAX_BATCH_SIZE, 2**MAX_BATCH_SIZE)
    return effects._replace(
        bindings=repeat(lambda: Binding(*map(draw_below, binding_limits))),
        state_hash=random.randbytes(random.choice((0, 32, 64))),
        tenants_hash=random.randbytes(32),
    )


@pytest.mark.parametrize("rules_version", [3, 4])
def test_effects_survive_their_encoding(rules_version):
    random = Random(0)
    for _ in range(2_000):
        effects = generate_effects(random, rules_version)
        assert decode_effects(encode_effects(effects, rules_version)) == effects
