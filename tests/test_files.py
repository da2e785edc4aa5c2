from concurrent.futures import ThreadPoolExecutor

from venire import files


def test_atomic_write_syncs_the_entry_of_every_new_directory(tmp_path, monkeypatch):
    synced_directories = set()
    monkeypatch.setattr(files, "sync_directory", synced_directories.add)
    files.write_file_atomically(tmp_path / "a/b/file", b"content")
    assert synced_directories == {tmp_path, tmp_path / "a", tmp_path / "a/b"}
    assert (tmp_path / "a/b/file").read_bytes() == b"content"


def test_output_lock_has_one_holder_although_its_file_is_deleted(tmp_path):
    path = tmp_path / "count"
    path.write_text("0")

    def increment_count(_):
        with files.lock_output(path):
            path.write_text(str(int(path.read_text()) + 1))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(increment_count, range(400)))
    assert path.read_text() == "400"
    assert list(tmp_path.iterdir()) == [path]
