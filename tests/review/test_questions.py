"""`venire review --questions` on a running network, and its bundles in both verifiers."""

import csv
import json

import lxml.html
import pytest
from msgspec.structs import replace

from tests.conftest import create_running_cluster
from tests.model.checkpoints import write_checkpoint
from tests.review.bundles import build_redaction
from tests.review.test_rooms import write_contracts
from tests.support.commands import invoke_command
from tests.web.browsers import run_steps
from tests.web.test_bundles import find_python_step, get_failed_steps, verify_in_browser
from venire.client import Client
from venire.client.errors import PrunedError
from venire.protocol.output import Output, Span
from venire.protocol.policy import decode_genesis
from venire.review.bundle import read_bundle
from venire.review.errors import DocumentError
from venire.review.passages import list_passages, split_marked_text
from venire.review.question_file import read_questions
from venire.review.questions import EXCERPT_SIZE_BYTES, Questions, plan_questions
from venire.review.redaction import Redaction
from web.build import install_packages

QUESTIONS = ["=Which <b>law</b>?", "Who pays?"]
SENTENCE = "Zürich\u2019s Quillon Ltd shall pay $5,000 to Mr. Émile Zorblax within {} days."
CONTRACTS = {
    "long.txt": "\n".join(map(SENTENCE.format, range(40))),
    "sales/short.txt": "The <i>laws</i> of Texas apply. Fees are due.",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("questions")
    source = write_checkpoint(directory / "source", layer_count=1, task="ForQuestionAnswering")
    model_path = directory / "answers.model"
    assert invoke_command("model", "import", source, "--output", model_path).exit_code == 0
    options = {"gateway_count": 1, "signer_count": 1, "rules_version": 4}
    cluster = create_running_cluster(directory / "cluster", 5, model_paths=[model_path], **options)
    yield cluster
    cluster.down()


def run_review(cluster, directory, source, questions, *options):
    (directory / "questions.txt").write_text("\n".join(questions))
    options += ("--config", cluster.config_path, "--questions", directory / "questions.txt")
    return invoke_command(
        "review", source, "--model", "clauses", "--output", directory / "review", *options
    )


@pytest.fixture(scope="module")
def room(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("room")
    write_contracts(directory / "contracts", CONTRACTS)
    result = run_review(cluster, directory, directory / "contracts", QUESTIONS)
    assert result.exit_code == 0, result.output
    assert "40 clauses" in result.output and "passages for 2 of 2 questions" in result.output
    return directory


@pytest.fixture(scope="module")
def bundle(room):
    return read_bundle(room / "review/long.txt.bundle.json")


def test_questions_cover_every_redacted_clause(bundle):
    assert [reply.query for reply in bundle.answers] == [item for item in QUESTIONS for _ in "ab"]
    text = " ".join(reply.text for reply in bundle.answers[:2])
    assert text == " ".join(reply.text for reply in bundle.replies)
    assert "Quillon" not in text and "within 39 days" in text


def test_report_table_and_csv_show_the_original_text_of_each_passage(room, bundle):
    passages, text = list_passages(bundle), CONTRACTS["long.txt"]
    expected = [text[item.start : item.end].replace("\n", " ") for item in passages]
    page = lxml.html.parse(room / "review/long.txt.html")
    assert page.xpath("//*[@id='questions']/h3/text()") == [f"1. {QUESTIONS[0]}", "2. Who pays?"]
    quotations = page.xpath("//*[@id='questions']//blockquote")
    assert [" ".join(item.xpath("mark/text()")) for item in quotations] == expected != []
    cells = page.xpath("//*[@id='text']//td[2]")
    assert [cell.text_content() for cell in cells] == text.splitlines()
    marked_indices = {index for index, cell in enumerate(cells) if cell.xpath("mark")}
    assert marked_indices == {index for item in passages for index in item.clause_indices}
    rows = map(json.loads, (room / "review/long.txt.jsonl").read_text().splitlines())
    assert sorted(item["text"] for row in rows for item in row["passages"]) == sorted(expected)
    with (room / "review/long.txt.csv").open(encoding="utf-8-sig") as file:
        records = list(csv.DictReader(file))
    assert sum(bool(record[f"'{QUESTIONS[0]}"]) for record in records) == sum(
        item.question_index == 0 for item in passages
    )


def test_room_and_bundle_verify_and_a_repetition_changes_nothing(cluster, room):
    manifest = (room / "review/room.manifest.json").read_bytes()
    (room / "review/long.txt.summary.json").unlink()
    assert run_review(cluster, room, room / "contracts", QUESTIONS).exit_code == 0
    assert (room / "review/room.manifest.json").read_bytes() == manifest
    options = ("--genesis", cluster.genesis_path, "--model", "clauses", "--document")
    assert invoke_command("verify", room / "review", *options, room / "contracts").exit_code == 0
    path = room / "review/long.txt.bundle.json"
    result = invoke_command("verify", path, *options, room / "contracts/long.txt")
    assert "2 questions were asked about all clauses" in result.output


def test_both_verifiers_reject_every_change_to_the_answers(cluster, bundle, tmp_path):
    answers, questions = bundle.answers, bundle.questions
    first = next(index for index, reply in enumerate(answers) if reply.output.spans)
    reply = answers[first]

    def substitute_answer(substitute):
        return replace(bundle, answers=(*answers[:first], substitute, *answers[first + 1 :]))

    def certify_answer(suffix, text=reply.text, **options):
        with Client.from_config(cluster.config_path) as client:
            options = {"query": reply.query, "request_id": reply.request_id + suffix} | options
            substitute = client.infer(text, deadline_ms=60_000, **options)
            epochs = {item.epoch: item for item in client.fetch_epoch_records([substitute])}
        epochs |= {item.epoch: item for item in bundle.epochs}
        return replace(substitute_answer(substitute), epochs=tuple(epochs.values()))

    one_question = replace(questions, texts=questions.texts[:1])
    cases = {
        "unchanged": (None, bundle),
        "resubmitted": (None, certify_answer("a")),
        "questions removed": ("binding", replace(bundle, version=5, questions=None, answers=())),
        "question dropped": (
            "binding",
            replace(bundle, questions=one_question, answers=answers[:2]),
        ),
        "reordered": ("binding", replace(bundle, answers=answers[::-1])),
        "other question": ("question", certify_answer("b", query="When?")),
        "shorter excerpt": ("question", certify_answer("c", reply.text[:100])),
        "truncated": ("question", certify_answer("d", truncate=True)),
        "passage removed": (
            "reply",
            substitute_answer(replace(reply, output=replace(reply.output, spans=()))),
        ),
    }
    genesis = decode_genesis(cluster.genesis_path.read_bytes())
    bundles = {name: item for name, (_, item) in cases.items()}
    expected = {name: step for name, (step, _) in cases.items()}
    assert {name: find_python_step(genesis, item) for name, item in bundles.items()} == expected
    install_packages()
    reports = verify_in_browser(genesis, bundles, tmp_path)
    assert get_failed_steps(reports) == expected
    assert [
        (index, passage["text"], passage["clauseIndex"])
        for index, item in enumerate(reports["unchanged"]["questions"]["items"])
        for passage in item["passages"]
    ] == [
        (item.question_index, item.text, item.clause_indices[0]) for item in list_passages(bundle)
    ]


def test_page_shows_each_question_and_passage_as_text(cluster, room, bundle, tmp_path):
    install_packages()
    assert invoke_command("verifier", "--output", tmp_path / "page.html").exit_code == 0
    paths = {
        "genesis": [str(cluster.genesis_path)],
        "evidence": [str(room / "review/long.txt.bundle.json")],
    }
    steps = [("open", (tmp_path / "page.html").as_uri()), ("choose", paths), ("wait", "#questions")]
    text = run_steps("chrome", {"bundle": steps})["views"]["bundle"]["text"]
    expected = [*QUESTIONS, *(passage.text for passage in list_passages(bundle))]
    assert [item for item in expected if item not in text] == []


@pytest.mark.parametrize(
    "patch",
    [{"excerpt_starts": [1, 5]}, {"excerpt_starts": [0, 40]}, {"excerpt_starts": [0]}, None],
    ids=["first clause omitted", "empty excerpt", "too many answers", "missing"],
)
def test_malformed_questions_fail_in_both_verifiers(cluster, room, patch, tmp_path):
    content = json.loads((room / "review/long.txt.bundle.json").read_bytes())
    content["questions"] = patch and content["questions"] | patch
    (path := tmp_path / "bundle.json").write_text(json.dumps(content))
    result = invoke_command("verify", path, "--genesis", cluster.genesis_path)
    assert "is not a version 1 to 6 review bundle" in result.stderr
    install_packages()
    genesis = decode_genesis(cluster.genesis_path.read_bytes())
    assert get_failed_steps(verify_in_browser(genesis, {0: content}, tmp_path)) == {0: "format"}


def test_other_questions_give_a_new_review_whose_answers_can_be_erased(cluster, tmp_path):
    write_contracts(tmp_path / "contracts", {"a.txt": "Fees are due."})
    for questions in (["Who?"], ["When?"]):
        assert run_review(cluster, tmp_path, tmp_path / "contracts", questions).exit_code == 0
    (answer,) = read_bundle(tmp_path / "review/a.txt.bundle.json").answers
    assert answer.query == "When?"
    result = invoke_command("erase", tmp_path / "review", "--config", cluster.config_path, "--yes")
    assert result.exit_code == 0
    with Client.from_config(cluster.config_path) as client, pytest.raises(PrunedError):
        client.get_reply(answer.request_id)


@pytest.mark.parametrize(
    ("questions", "options", "expected_error"),
    [
        ([" "], (), "one question per line"),
        (["law " * 60], (), "too long for the model"),
        (["Who?"], ("--question-model", "clauses"), "one of ['answers']"),
        (["Is Quillon liable?"], ("--redact-name", "Quillon"), "would disclose"),
    ],
)
def test_bad_questions_fail_before_any_request(
    cluster, room, tmp_path, questions, options, expected_error
):
    result = run_review(cluster, tmp_path, room / "contracts", questions, *options)
    assert expected_error in result.stderr and not (tmp_path / "review").exists()


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_file_is_read_as_editors_save_it(tmp_path, encoding):
    (path := tmp_path / "q.txt").write_bytes(
        " Who\u2019s it?\r\n\r\nWhen?\r\nWhen?".encode(encoding)
    )
    assert read_questions(path) == ["Who\u2019s it?", "When?"]


@pytest.mark.parametrize(
    ("submitted_text", "expected"),
    [("NAME", "Émile"), ("€5 to ", "€5 to "), ("]. It", "Émile. It"), ("is due.", "is due.")],
)
def test_passage_has_the_text_that_its_placeholders_replace(bundle, submitted_text, expected):
    clauses = (build_redaction("Pay €5 to Émile.", ("Émile", "name")), Redaction("It is due.", ()))
    start = "Pay €5 to [NAME]. It is due.".encode().index(submitted_text.encode())
    span = Span(start, start + len(submitted_text.encode()), submitted_text, 1.0)
    changed = replace(
        bundle,
        clauses=clauses,
        replies=bundle.replies[:2],
        questions=Questions(bytes(32), ("Who?",), (0,)),
        answers=(replace(bundle.answers[0], output=Output(spans=(span,))),),
    )
    (passage,) = list_passages(changed)
    assert passage.text == expected
    parts = split_marked_text("Pay €5 to Émile. It is due.", 0, [passage])
    assert [text for text, is_marked in parts if is_marked] == [expected]


def test_answers_that_would_not_fit_a_bundle_are_not_requested():
    clauses = [Redaction("a" * (EXCERPT_SIZE_BYTES // 2 - 1), ())] * 1000
    assert plan_questions(bytes(32), ["Who?"], clauses).excerpt_starts == tuple(range(0, 1000, 2))
    with pytest.raises(DocumentError, match="at most 40 questions"):
        plan_questions(bytes(32), list(map(str, range(41))), clauses)
