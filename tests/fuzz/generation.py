"""Seeded values of any msgspec type. They decode, so unlike most mutants they reach a handler."""

from collections import defaultdict
from functools import cache

import msgspec
from msgspec import inspect

from tests.fuzz.mutation import mutate_bytes

_MAX_DEPTH = 6
_NUMBERS = (0, 1, 2, 255, 2**31, 2**53 - 1, 2**63 - 1, -1, -(2**63))
_FLOATS = (5e-324, 1e-9, 0.5, 1e9, 1e308, float("inf"), float("-inf"), float("nan"))

inspect_type = cache(inspect.type_info)


class ValueGenerator:
    """Prefers the limits of each field, and the values that `observe_value` has seen in it."""

    def __init__(self, random):
        self._random = random
        self._observed = defaultdict(list)  # By field name.

    def observe_value(self, value, name=""):
        self._observed[name] = [*self._observed[name][-3:], value]
        if isinstance(value, msgspec.Struct):
            for field_name in value.__struct_fields__:
                self.observe_value(getattr(value, field_name), field_name)
        elif isinstance(value, list | tuple):
            for item in value[:2]:
                self.observe_value(item, f"{name}[]")

    def generate_message(self, message_type):
        """Return an encoded `message_type` that its decoder accepts."""
        for _ in range(1000):
            try:
                data = msgspec.msgpack.encode(self._generate_value(inspect_type(message_type)))
                msgspec.msgpack.decode(data, type=message_type)
                return data
            except (ValueError, TypeError, msgspec.ValidationError):
                continue
        raise AssertionError(f"cannot generate a valid {message_type}")

    def vary_message(self, message):
        """Return `message` encoded with a new value in one field, which may be invalid."""
        if fields := inspect_type(type(message)).fields:
            field = self._random.choice(fields)
            try:
                value = self._generate_value(field.type, field.name, 1)
                message = msgspec.structs.replace(message, **{field.name: value})
            except (ValueError, TypeError):
                pass
        return msgspec.msgpack.encode(message)

    def _choose_length(self, info, depth):
        lengths = (0, 1, 1, 2, 3) if depth < _MAX_DEPTH else (0,)
        length = max(self._random.choice(lengths), info.min_length or 0)
        return length if info.max_length is None else min(length, info.max_length)

    def _generate_number(self, info):
        bounds = [bound for bound in (info.ge, info.gt, info.le, info.lt) if bound is not None]
        values = [*_NUMBERS, *bounds, *(_FLOATS if isinstance(info, inspect.FloatType) else ())]
        return self._random.choice(
            [
                value
                for value in values
                if (info.ge is None or value >= info.ge)
                and (info.gt is None or value > info.gt)
                and (info.le is None or value <= info.le)
                and (info.lt is None or value < info.lt)
            ]
        )

    def _generate_value(self, info, name="", depth=0):
        random, observed = self._random, self._observed[name] if depth else ()
        if observed and random.random() < 0.6:
            value = random.choice(observed)
            is_changed = isinstance(value, bytes) and random.random() < 0.2
            return mutate_bytes(value, random) if is_changed else value

        def generate_item(item_info, item_name=f"{name}[]"):
            return self._generate_value(item_info, item_name, depth + 1)

        match info:
            case inspect.Metadata():
                return self._generate_value(info.type, name, depth)
            case inspect.UnionType():
                return self._generate_value(random.choice(info.types), name, depth)
            case inspect.StructType() | inspect.NamedTupleType():
                return info.cls(
                    **{field.name: generate_item(field.type, field.name) for field in info.fields}
                )
            case inspect.ListType() | inspect.VarTupleType():
                length = self._choose_length(info, depth)
                return tuple(generate_item(info.item_type) for _ in range(length))
            case inspect.TupleType():
                return tuple(map(generate_item, info.item_types))
            case inspect.DictType():
                return {
                    generate_item(info.key_type, f"{name}{{}}"): generate_item(info.value_type)
                    for _ in range(self._choose_length(info, depth))
                }
            case inspect.IntType() | inspect.FloatType():
                return self._generate_number(info)
            case inspect.BytesType():
                return random.randbytes(info.min_length or random.choice((0, 1, 16, 32)))
            case inspect.StrType():
                return random.choice(("", "gateway-0", "gateway-2", "2026-01", "\0é"))
            case inspect.LiteralType():
                return random.choice(info.values)
            case inspect.BoolType():
                return random.random() < 0.5
            case inspect.NoneType() | inspect.RawType():
                return None
        raise AssertionError(f"no generator for {info}")
