"""The browser verifier shows the findings of the HTML report."""

import msgspec
import pypdfium2
import pytest

from tests.review.bundles import certify_document
from tests.review.documents import CLAUSES
from tests.review.test_sections import SECTIONS_BY_CLAUSE
from tests.support.network import InMemoryNetwork
from tests.web.browsers import EXECUTABLE_NAMES, run_steps
from tests.web.inputs import write_inputs
from venire.review.bundle import verify_bundle
from venire.review.document import Document, DocumentIdentity
from venire.review.outputs import get_output_paths, write_reports
from venire.review.reading import Guess, Omission, Reading
from venire.review.sections import assign_sections

TEXTS = [
    *CLAUSES,
    *SECTIONS_BY_CLAUSE,
    "The Supplier shall not sell the goods to any other distributor in the Territory.",
    "The Buyer may inspect the Supplier's books.",
    "The Buyer shall buy at least 500 pallets a year.",
    "Either party may terminate on notice.",
    "[Not reviewed: an image.]",
    "LICENSEE CANNOT ASSIGN THIS AGREEMENT WITHOUT PRIOR WRITTEN CONSENT.",
    "Insurance Coverage",
    "LICENSE GRANT",
    "The Supplier warrants that the goods will be free from defects for a period of one year.",
    "Nothing in this Agreement, which both sides have read, limits a third party\u2019s rights.",
    *(
        f"Le fournisseur livre les biens {place}, dans un d\u00e9lai raisonnable, et supporte "
        "tous les frais de transport ainsi que les risques de perte pendant toute la livraison."
        for place in ("au port", "au magasin")
    ),
]
READING = Reading(
    (Omission("struck", 2, 8, "<b>not</b>"), Omission("hidden", 0, 3, "")),
    (Guess("struck", 2, 8), Guess("table", 2, 8), Guess("moved", 2, 12)),
)
OMISSIONS = "#omissions :is(summary, td)"
SEARCH = "[type=search]"
CLAUSE_NUMBERS_BY_QUERY = {
    "delaware": [14],
    "governing law": [14],
    "cap_on_liability": [13],
    "clause 27": [27],
    "§ 1.2": [8, 9, 10],
    "section 4": [18, 19, 20, 21],
    "third  party's": [len(TEXTS) - 2],
    "DE\u0301LAI": [len(TEXTS) - 1, len(TEXTS)],
    "(.*": [],
    "guess": [9, 13],
}


@pytest.fixture(scope="module", params=EXECUTABLE_NAMES)
def views(request, page_path, tmp_path_factory):
    directory, network = tmp_path_factory.mktemp("findings"), InMemoryNetwork(node_count=5)
    document = Document(DocumentIdentity("services.txt", bytes(32), "utf-8"), TEXTS, READING)
    bundle = verify_bundle(certify_document(network, document), network.genesis)
    inputs = {
        "genesis": msgspec.json.encode(network.genesis),
        "evidence": msgspec.json.encode(bundle),
    }
    steps = {
        "page": [
            ("open", page_path.as_uri()),
            ("choose", paths := write_inputs(inputs, directory / "inputs")),
            ("read", ".warning", OMISSIONS),
        ],
        "second page": [("focus", "nav button:last-child"), ("press", "Enter"), ("press", "Enter")],
        "printed page": [("print", str(directory / "page.pdf"))],
        "category link": [("click", "#summary td button")],
        "custom page": [("type", "#threshold", "0.1")],
        "chosen again": [("choose", {"document": paths["genesis"]}), ("wait", ".invalid")],
        "reset": [("clear", "#threshold"), ("type", "#threshold", "0.8")],
        **{
            query: [("clear", SEARCH), ("type", SEARCH, query), ("read", "summary .match")]
            for query in (*CLAUSE_NUMBERS_BY_QUERY, "[AMOUNT]", "unreliable")
        },
        "redacted": [("click", ".verdict .link")],
        "narrow page": [("clear", SEARCH), ("type", SEARCH, "clause 9"), ("resize", 380)],
    }
    for name, min_confidence in (("report", None), ("custom report", 0.1)):
        paths = get_output_paths(directory / name)
        write_reports(bundle, paths, min_confidence=min_confidence)
        steps[name] = [
            ("resize", 1100),
            ("open", paths.report.as_uri()),
            ("read", ".warning", OMISSIONS),
        ]
    steps["redacted report"] = [
        ("click", "#redactions summary"),
        ("read", ".notice", "#redactions a", "#redactions blockquote"),
    ]
    steps["narrow report"] = [("print", str(directory / "report.pdf")), ("resize", 380)]
    observations = run_steps(request.param, steps)
    assert observations["errors"] == []
    for name in ("page.pdf", "report.pdf"):
        with pypdfium2.PdfDocument(directory / name) as pdf:
            observations["views"][name] = " ".join(
                page.get_textpage().get_text_range() for page in pdf
            )
    return observations["views"]


@pytest.mark.parametrize("prefix", ["", "custom "])
def test_summary_equals_the_report(prefix, views):
    page, report = views[prefix + "page"], views[prefix + "report"]
    assert (page["summary"], page["candidates"]) == (report["summary"], report["candidates"])
    assert ["Governing law", "1", "§ 2"] in page["summary"]
    assert views["page"]["summary"] != views["custom page"]["summary"]


def test_rows_equal_the_report(views):
    rows = views["page"]["rows"] + views["second page"]["rows"]
    assert [[number, text, finding] for number, _, text, finding, _ in rows] == views["report"][
        "rows"
    ]
    assert any(row[3].startswith("Uncertain: ") for row in rows)
    assert [row[1] for row in rows] == list(assign_sections(TEXTS))


def test_warnings_equal_the_report(views):
    omission, guess, language = views["page"][".warning"]
    assert "The wording of 2 of the" in guess
    assert [omission, guess, language] == views["report"][".warning"]
    assert ("an image (clause" in omission, "not in English" in language) == (True, True)


def test_omissions_equal_the_report(views):
    expected = ["Struck text (1)", "2", "Clause 9", "<b>not</b>"]
    expected += ["Hidden or covered text (1)", "", "Clause 4", "Not quoted"]
    assert views["page"][OMISSIONS] == views["report"][OMISSIONS] == expected
    assert views["page"]["rows"][8][3].endswith("Guess: a table's columns, struck text")


def test_minimum_confidence_outlives_a_change_of_files(views):
    assert views["chosen again"]["summary"] == views["custom page"]["summary"]


def test_both_pages_list_the_redacted_clauses(views):
    report, numbers = views["redacted report"], [row[0] for row in views["redacted"]["rows"]]
    assert report["#redactions a"] == [f"Clause {number}" for number in numbers]
    assert f"In {len(numbers)} of the {len(TEXTS)} clauses, that was a" in report[".notice"][0]
    amount_numbers = [
        number
        for number, text in zip(numbers, report["#redactions blockquote"], strict=True)
        if "[AMOUNT]" in text
    ]
    assert [row[0] for row in views["[AMOUNT]"]["rows"]] == amount_numbers != []


def test_search_shows_what_matched(views):
    view = views["third  party's"]
    assert view["summary .match"] == ["third party\u2019s"]
    assert view["rows"][0][2] == "… have read, limits a third party\u2019s rights."
    assert set(views["[AMOUNT]"]["summary .match"]) == {"[AMOUNT]"}
    rows = views["page"]["rows"] + views["second page"]["rows"]
    assert views["unreliable"]["rows"] == [row for row in rows if "(unreliable)" in row[3]] != []


def test_next_button_keeps_the_focus_on_the_last_page(views):
    assert (views["second page"]["rows"][0][0], views["second page"]["focus"]) == ("26", "Next")
    assert 0 < views["second page"]["firstRowTop"] < 800


def test_search_finds_text_category_clause_and_section(views):
    numbers = {
        query: [int(row[0]) for row in views[query]["rows"]] for query in CLAUSE_NUMBERS_BY_QUERY
    }
    assert numbers == CLAUSE_NUMBERS_BY_QUERY
    title, count, _ = views["page"]["summary"][0]
    assert [row[3].rpartition(" ")[0] for row in views["category link"]["rows"]] == [title] * int(
        count
    )


def test_open_row_shows_the_submitted_text(views):
    assert "The Buyer shall pay $[AMOUNT] for each pallet" in views["narrow page"]["text"]


@pytest.mark.parametrize("name", ["page", "report"])
def test_every_clause_is_printed_and_fits_a_phone(name, views):
    def remove_layout(text):
        return "".join(filter(str.isalnum, text))

    printed_text = remove_layout(views[f"{name}.pdf"])
    assert [text for text in TEXTS if remove_layout(text) not in printed_text] == []
    assert not views[f"narrow {name}"]["overflows"]
