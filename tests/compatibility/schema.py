"""Describes a type by everything that decides which bytes decode to it."""

import msgspec


def describe_type(value_type):
    def remove_prose(value):
        if not isinstance(value, dict):
            return value
        return {key: remove_prose(item) for key, item in value.items() if key != "description"}

    schema = msgspec.json.decode(msgspec.json.encode(msgspec.json.schema(value_type)))
    definitions = remove_prose(schema)["$defs"]
    # The order of the fields is that of the hash.
    return {name: [list(item["properties"]), item] for name, item in definitions.items()}
