from pathlib import Path

import msgspec
import pytest

from venire.config import ConfigError, load_config, write_config


class Storage(msgspec.Struct, frozen=True):
    data_path: Path
    size_bytes: int = 1


class Config(msgspec.Struct, frozen=True):
    name: str
    storage: Storage
    replicas: tuple[Storage, ...] = ()
    addresses: tuple[str, ...] = ()
    backup_path: Path | None = None


TEXT = 'name = "first"\n\n[storage]\ndata_path = "data"\n'


def test_written_config_loads_after_its_directory_moves(tmp_path):
    def create_config(directory):
        return Config('é"\n', Storage(directory / "data"), (Storage(tmp_path / "outside"),))

    write_config(tmp_path / "old/config.toml", create_config(tmp_path / "old"))
    (tmp_path / "old").rename(tmp_path / "new")
    assert load_config(Config, tmp_path / "new/config.toml") == create_config(tmp_path / "new")


def test_relative_path_is_written_with_its_current_meaning(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_config(Path("role/config.toml"), Config("first", Storage(Path("role/data"))))
    assert load_config(Config, Path("role/config.toml")).storage == Storage(tmp_path / "role/data")


def test_byte_order_mark_and_crlf_are_accepted(tmp_path):
    path = tmp_path / "config.toml"
    path.write_text(TEXT, encoding="utf-8-sig", newline="\r\n")
    assert load_config(Config, path) == Config("first", Storage(tmp_path / "data"))


def test_flags_override_the_environment_which_overrides_the_file(tmp_path, monkeypatch):
    path = tmp_path / "config.toml"
    path.write_text(TEXT)
    monkeypatch.setenv("VENIRE_NAME", "007")
    monkeypatch.setenv("VENIRE_STORAGE_SIZE_BYTES", "2")
    overrides = ["storage.size_bytes=3", 'addresses=["a=b"]', "storage.data_path=other"]
    expected = Config("007", Storage(Path.cwd() / "other", 3), addresses=("a=b",))
    assert load_config(Config, path, overrides) == expected
    assert load_config(Config, path).storage.size_bytes == 2


@pytest.mark.parametrize(
    ("text", "overrides", "message"),
    [
        (TEXT + "size = 1", [], "unknown keys: storage.size"),
        (TEXT + '[[replicas]]\npath = "a"', [], "unknown keys: replicas.0.path"),
        (TEXT + 'size_bytes = "1"', [], "storage.size_bytes"),
        (TEXT + "=", [], "line 5"),
        ("", [], "missing required field `name`"),
        (TEXT, ["size=1"], "unknown key 'size'"),
        (TEXT, ["name"], "key=value"),
        (TEXT, ["storage.size_bytes=large"], "TOML value"),
    ],
)
def test_error_names_the_cause(tmp_path, text, overrides, message):
    path = tmp_path / "config.toml"
    path.write_text(text)
    with pytest.raises(ConfigError, match=message):
        load_config(Config, path, overrides)
