import errno
import os

from venire.review.discovery import select_files


def test_unreadable_directory_does_not_hide_other_files(tmp_path, monkeypatch):
    private_directory, contract_path = tmp_path / "private", tmp_path / "contract.txt"
    private_directory.mkdir()
    contract_path.touch()
    scan_directory = os.scandir

    # File modes do not restrict root, who may run this test.
    def scan_or_deny(path):
        if path == str(private_directory):
            raise PermissionError(errno.EACCES, "Permission denied", path)
        return scan_directory(path)

    monkeypatch.setattr(os, "scandir", scan_or_deny)
    selection = select_files(tmp_path)
    assert selection.document_paths == [contract_path]
    assert "Permission denied" in selection.failures[private_directory]
