"""Review, verification and erasure of a directory, on a running network."""

import json
import os
import shutil
from pathlib import Path

import lxml.html
import pytest

from tests.review.test_certification import RefusingClient
from tests.support.commands import invoke_command
from venire.client import AsyncClient, Client
from venire.client.errors import PrunedError
from venire.review.batch import review_contracts
from venire.review.bundle import read_bundle
from venire.review.erasure import erase_reviews
from venire.review.room_verification import verify_room
from venire.review.tasks import ReviewOptions

LAW = "This Agreement shall be governed by the laws of the State of New York."
ODD_NAME = os.fsdecode(b"<b>=1 #?%41\xe9.txt")
CONTRACTS = {
    "lease.txt": f"1. Fees are due monthly.\n2. {LAW}",
    "sales/order.txt": "=1+1 is the price. It is fixed.",
    ODD_NAME: "Tax applies.",
    "scan.pdf": "damaged",
}
OPTIONS = ReviewOptions(has_redaction=False)


def write_contracts(directory, contracts):
    for name, text in contracts.items():
        (directory / name).parent.mkdir(exist_ok=True, parents=True)
        (directory / name).write_text(text)


@pytest.fixture(scope="module")
def config_path(shared_cluster):
    return shared_cluster.genesis_path.with_name("cluster.json")


@pytest.fixture(scope="module")
def reviewed_directory(config_path, tmp_path_factory):
    directory = tmp_path_factory.mktemp("room")
    write_contracts(directory / "contracts", CONTRACTS)
    options = ("--config", config_path, "--output", directory / "review", "--no-redaction")
    result = invoke_command("review", directory / "contracts", *options)
    assert (result.exit_code, "1 of 4 files were not reviewed" in result.stderr) == (1, True)
    return directory


@pytest.fixture(autouse=True)
def enter_copy(reviewed_directory, tmp_path, monkeypatch):
    shutil.copytree(reviewed_directory, tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def verify_directory(shared_cluster):
    def run_command(*options):
        return invoke_command(
            "verify", "review", "--genesis", shared_cluster.genesis_path, *options
        )

    return run_command


def test_table_has_every_clause_unchanged():
    rows = list(map(json.loads, Path("review/room.jsonl").read_text().splitlines()))
    assert [(row["file"], row["section"], row["text"]) for row in rows] == [
        ("<b>=1 #?%41\ufffd.txt", "", "Tax applies."),
        ("lease.txt", "§ 1", "1. Fees are due monthly."),
        ("lease.txt", "§ 2", f"2. {LAW}"),
        ("sales/order.txt", "", "=1+1 is the price."),
        ("sales/order.txt", "", "It is fixed."),
    ]
    row, reply = rows[2], read_bundle(Path("review/lease.txt.bundle.json")).replies[1]
    assert CONTRACTS["lease.txt"][row["start"] : row["end"]] == row["text"]
    assert (row["request_id"], row["category"]) == (reply.request_id, "governing_law")
    assert row["output"]["logits"] == list(reply.output.logits)


def test_index_links_each_report_and_lists_the_unreadable_file():
    page = lxml.html.parse("review/room.html")
    assert page.xpath("//a/text()") == ["<b>=1 #?%41\ufffd.txt", "lease.txt", "sales/order.txt"]
    assert page.xpath("//a/@href")[0] == "./%3Cb%3E%3D1%20%23%3F%2541%E9.txt.html"
    assert page.xpath("//*[@id='failures']//td[1]/text()") == ["scan.pdf"]
    (label,) = page.xpath("//label[contains(., 'Governing law')]")
    name = label.get("for").replace("with", "has")
    assert page.xpath(f"//tr[contains(@class, '{name}')]//a/text()") == ["lease.txt"]


def test_room_verifies_with_one_summary(verify_directory):
    result = verify_directory("--document", "contracts")
    assert result.exit_code == 0
    assert "Verified 3 contracts with 5 clauses" in result.stdout
    assert "NOT REVIEWED scan.pdf: the file is damaged" in result.stderr
    assert verify_directory("--tenant", "00" * 16).exit_code == 1


def edit_manifest(edit_contracts):
    manifest = json.loads((path := Path("review/room.manifest.json")).read_bytes())
    edit_contracts(manifest["room"]["contracts"])
    path.write_text(json.dumps(manifest))


def append_line(name):
    with Path(name).open("a") as file:
        file.write("\n")


@pytest.mark.parametrize(
    ("edit_room", "message"),
    [
        (lambda: Path("review/lease.txt.bundle.json").unlink(), "FAILED lease.txt: [Errno 2]"),
        (lambda: edit_manifest(lambda items: items.pop(1)), "the manifest was edited"),
        (lambda: edit_manifest(lambda items: items[0].update(path="../a")), "not inside the room"),
        (lambda: Path("review/room.manifest.json").unlink(), "no valid manifest"),
        (lambda: append_line("review/lease.txt.html"), "FAILED lease.txt: its bundle, report"),
        (lambda: append_line("review/room.jsonl"), "FAILED room.jsonl"),
        (lambda: append_line("review/room.html"), "FAILED room.html"),
        (lambda: append_line("contracts/lease.txt"), "is not the reviewed file"),
        (lambda: append_line("contracts/new.txt"), "FAILED new.txt: the manifest omits"),
        (
            lambda: shutil.copy(
                "review/sales/order.txt.bundle.json", "review/lease.txt.bundle.json"
            ),
            "of another review",
        ),
    ],
)
def test_changed_room_fails(verify_directory, edit_room, message):
    edit_room()
    result = verify_directory("--document", "contracts")
    assert (result.exit_code, result.stdout, message in result.stderr) == (1, "", True)


async def test_next_run_parses_only_what_changed(config_path, shared_cluster, monkeypatch):
    Path("contracts/scan.pdf").unlink()
    task_names = []

    async def run_tasks_here(tasks, client, handle_result):
        for task in tasks:
            task_names.append(task.path.name)
            handle_result(task, await task.run(client))

    async def review_again(options=OPTIONS):
        task_names.clear()
        return await review_contracts(client, "contracts", "review", options)

    monkeypatch.setattr("venire.review.batch.run_tasks", run_tasks_here)
    async with AsyncClient.from_config(config_path) as client:
        first = await review_again()
        manifest = Path("review/room.manifest.json").read_bytes()
        assert (await review_again(), len(first.summaries), task_names) == (first, 3, [])
        assert Path("review/room.manifest.json").read_bytes() == manifest
        Path("review/lease.txt.csv").unlink()
        assert (await review_again(), task_names) == (first, ["lease.txt"])
        append_line("contracts/sales/order.txt")
        assert (await review_again()).room_id != first.room_id
        assert task_names == ["order.txt"]
        last = await review_again(ReviewOptions(has_redaction=False, min_confidence=0))
        assert len(task_names) == 3
    result = await verify_room("review", shared_cluster.genesis_path, source_directory="contracts")
    assert (result.room_id, result.failures, result.clause_count) == (last.room_id, {}, 5)


def test_erasure_covers_earlier_content_and_keeps_the_evidence(config_path, verify_directory):
    shutil.rmtree("review")
    arguments = ("review", "contracts", "--config", config_path, "--no-redaction")
    invoke_command(*arguments)
    write_contracts(Path("contracts"), {"lease.txt": "Fees are waived."})
    invoke_command(*arguments)
    bundles = list(map(read_bundle, Path("review").rglob("*.bundle*.json")))
    assert invoke_command("erase", "review", "--config", config_path).exit_code == 1
    result = invoke_command("erase", "review", "--config", config_path, "--yes")
    assert (result.exit_code, result.stdout) == (0, "Erased 6 requests of 4 reviews.\n")
    with Client.from_config(config_path) as client:
        for reply in (reply for bundle in bundles for reply in bundle.replies):
            with pytest.raises(PrunedError):
                client.get_reply(reply.request_id)
    assert verify_directory().exit_code == 0
    assert invoke_command("erase", "contracts", "--config", config_path, "--yes").exit_code == 1


async def test_erasure_covers_refused_and_interrupted_requests_and_no_others():
    client, erased_ids = RefusingClient({"It is fixed."}), set()

    async def erase_request(request_id):
        erased_ids.add(request_id)

    client.erase_request = erase_request
    for is_finished in (False, True):
        result = await review_contracts(client, "contracts/sales/order.txt", "other", OPTIONS)
        assert len(result.summaries) == is_finished
        client.refused_texts.clear()
        erased_ids.clear()
        assert (await erase_reviews(client, "other")).failures == {}
        assert erased_ids >= client.replies.keys()
    assert erased_ids == client.replies.keys()
    erased_ids.clear()
    # These bundles are of another network.
    assert (len((await erase_reviews(client, "review")).failures), erased_ids) == (3, set())
