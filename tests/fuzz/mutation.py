"""Seeded mutations of MessagePack data. `VENIRE_FUZZ_SEEDS` sets the number of seeds per test."""

import os

import msgspec

SEEDS = range(int(os.environ.get("VENIRE_FUZZ_SEEDS", "1")))

_VALUES = (
    *(None, True, 0, 1, -1, 5, 6, 2**31, 2**53 - 1, 2**53, 2**64 - 1),
    *(0.5, float("nan"), float("inf"), "", "gateway-0", "\0", b"", [], {}, [[]] * 300),
    *(fill * size for size in (32, 48, 64, 96) for fill in (b"\0", b"\xff")),
    # The points at infinity.
    *(b"\xc0" + bytes(size - 1) for size in (48, 96)),
    # Deep nesting, invalid UTF-8, an extension, and lengths that exceed the data.
    *map(msgspec.Raw, (b"\x91" * 900 + b"\0", b"\x91" * 100_000 + b"\0", b"\xa2\xff\xfe")),
    *map(
        msgspec.Raw, (b"\xd7\xff" + b"\xff" * 8, b"\xdd\x7f\xff\xff\xff", b"\xc6\xff\xff\xff\xff")
    ),
)


def mutate_bytes(data, random):
    index = random.randrange(len(data) + 1)
    inserted = random.randbytes(random.choice((0, 1, 1, 1, 8)))
    return data[:index] + inserted + data[index + random.choice((0, 1, 1, 1, 8, len(data))) :]


def mutate_value(value, random):
    if isinstance(value, list | dict) and value and random.random() < 0.9:
        key = random.choice(range(len(value)) if isinstance(value, list) else list(value))
        value[key] = mutate_value(value[key], random)
        return value
    if random.random() < 0.3:
        return random.choice(_VALUES)
    if isinstance(value, list):
        return random.choice((value[1:], value[::-1], value * 2, [*value, random.choice(_VALUES)]))
    if isinstance(value, bytes):
        special = [item for item in _VALUES if isinstance(item, bytes) and len(item) == len(value)]
        return random.choice([mutate_bytes(value, random), random.randbytes(len(value)), *special])
    if isinstance(value, int):
        return random.choice((0, value - 1, value + 1, 2**53 - 1))
    return random.choice(_VALUES)


def mutate_message(data, random):
    if random.random() < 0.25:
        return mutate_bytes(data, random)
    return msgspec.msgpack.encode(mutate_value(msgspec.msgpack.decode(data), random))


def mutate_record(record, random):
    return record[:1] + mutate_message(record[1:], random)
