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


def test_name_with_leading_dot_is_selected_or_listed(tmp_path):
    (tmp_path / ".NET licenses").mkdir()
    for name in (".NET Agreement.txt", "._lease.docx", ".NET licenses/reseller.txt", "~$ase.docx"):
        (tmp_path / name).touch()
    selection = select_files(tmp_path)
    assert selection.document_paths == [tmp_path / ".NET Agreement.txt"]
    assert sorted(path.name for path in selection.skipped_paths) == [
        ".NET licenses",
        "._lease.docx",
    ]
