from venire import files


def test_atomic_write_syncs_the_entry_of_every_new_directory(tmp_path, monkeypatch):
    synced_directories = set()
    monkeypatch.setattr(files, "sync_directory", synced_directories.add)
    files.write_file_atomically(tmp_path / "a/b/file", b"content")
    assert synced_directories == {tmp_path, tmp_path / "a", tmp_path / "a/b"}
    assert (tmp_path / "a/b/file").read_bytes() == b"content"
