"""Configuration files: TOML with environment and command-line overrides."""

import os
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec
from msgspec import inspect

from venire.errors import VenireError
from venire.files import write_file_atomically

ENVIRONMENT_PREFIX: Final = "VENIRE_"

ConfigT = TypeVar("ConfigT", bound=msgspec.Struct)


class ConfigError(VenireError):
    """A configuration file or an override is invalid."""


def load_config(config_type: type[ConfigT], path: Path, overrides: Iterable[str] = ()) -> ConfigT:
    """Read `path`, then apply environment variables, then `overrides`.

    The field `tls.ca_path` is overridden by `VENIRE_TLS_CA_PATH` or by "tls.ca_path=PATH". Strings
    and paths are taken literally; other values use TOML syntax. A relative path is resolved
    against the file's directory, or against the working directory if it comes from an override.
    """
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read configuration file {path}: {error}") from error
    root_type = inspect.type_info(config_type)
    field_types = dict(_iterate_fields(root_type))
    for key, text in _iterate_overrides(field_types, overrides):
        if key not in field_types:
            raise ConfigError(f"unknown key {key!r}, expected one of: {', '.join(field_types)}")
        _set_value(table, key, _parse_override(key, text, field_types[key]))
    if unknown_keys := list(_iterate_unknown_keys(table, root_type)):
        raise ConfigError(f"{path}: unknown keys: {', '.join(unknown_keys)}")

    def decode_path(value_type: type, value: object) -> Path:
        if value_type is not Path or not isinstance(value, str):
            raise TypeError(f"expected a path, got {type(value).__name__}")
        return _normalize_path(path.parent / Path(value).expanduser())

    try:
        return msgspec.convert(table, config_type, dec_hook=decode_path, str_keys=True)
    except msgspec.ValidationError as error:
        raise ConfigError(f"{path}: {error}") from error


def write_config(path: Path, config: msgspec.Struct) -> None:
    """Write `config` with mode 0600. TOML has no null, so fields that are None are omitted.

    Paths below the file's directory are stored relative to it, so the directory can be moved.
    """
    directory = _normalize_path(path.parent)

    def encode_path(value: Path) -> str:
        value = _normalize_path(value)
        return str(value.relative_to(directory) if value.is_relative_to(directory) else value)

    table = msgspec.to_builtins(config, enc_hook=encode_path, str_keys=True)
    write_file_atomically(path, msgspec.toml.encode(_remove_nulls(table)))


def _normalize_path(path: Path) -> Path:
    return Path(os.path.normpath(path.absolute()))


def _remove_nulls(value: object) -> object:
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_remove_nulls(item) for item in value]
    return value


def _unwrap_optional(value_type: inspect.Type) -> inspect.Type:
    if isinstance(value_type, inspect.UnionType):
        types = [member for member in value_type.types if not isinstance(member, inspect.NoneType)]
        if len(types) == 1:
            return types[0]
    return value_type


def _iterate_fields(parent: inspect.Type, prefix: str = "") -> Iterator[tuple[str, inspect.Type]]:
    """Yield the dotted key and the type of every field, including those of nested structs."""
    if isinstance(parent, inspect.StructType):
        for field in parent.fields:
            field_type = _unwrap_optional(field.type)
            yield prefix + field.encode_name, field_type
            yield from _iterate_fields(field_type, f"{prefix}{field.encode_name}.")


def _iterate_overrides(keys: Iterable[str], overrides: Iterable[str]) -> Iterator[tuple[str, str]]:
    for key in keys:
        variable_name = ENVIRONMENT_PREFIX + key.upper().replace(".", "_")
        if variable_name in os.environ:
            yield key, os.environ[variable_name]
    for override in overrides:
        key, separator, text = override.partition("=")
        if not separator:
            raise ConfigError(f"override {override!r} must have the form key=value")
        yield key.strip(), text


def _parse_override(key: str, text: str, field_type: inspect.Type) -> object:
    match field_type:
        case inspect.CustomType():
            return str(Path(text).expanduser().absolute())
        case inspect.StrType() | inspect.BytesType() | inspect.EnumType():
            return text
        case inspect.LiteralType(values=(str(), *_)):
            return text
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError as error:
        raise ConfigError(
            f'the override of {key} must be a TOML value, such as 2, true or ["a", "b"]'
        ) from error


def _set_value(table: dict[str, Any], key: str, value: object) -> None:
    *parent_names, name = key.split(".")
    for parent_name in parent_names:
        table = table.setdefault(parent_name, {})
        if not isinstance(table, dict):
            raise ConfigError(f"cannot override {key}: {parent_name} is not a table")
    table[name] = value


def _iterate_unknown_keys(
    value: object, value_type: inspect.Type, prefix: str = ""
) -> Iterator[str]:
    """Find unknown keys whether or not the structs set `forbid_unknown_fields`."""
    value_type = _unwrap_optional(value_type)
    if isinstance(value_type, inspect.StructType) and isinstance(value, dict):
        field_types = {field.encode_name: field.type for field in value_type.fields}
        for name, item in value.items():
            if name in field_types:
                yield from _iterate_unknown_keys(item, field_types[name], f"{prefix}{name}.")
            else:
                yield prefix + name
    elif isinstance(value_type, inspect.DictType) and isinstance(value, dict):
        for name, item in value.items():
            yield from _iterate_unknown_keys(item, value_type.value_type, f"{prefix}{name}.")
    elif isinstance(value_type, inspect.CollectionType) and isinstance(value, list):
        for index, item in enumerate(value):
            yield from _iterate_unknown_keys(item, value_type.item_type, f"{prefix}{index}.")
