import csv
import io

import lxml.html
import pytest

from tests.review.bundles import VECTOR_DIRECTORY, certify_document
from tests.support.network import InMemoryNetwork
from venire.protocol.policy import decode_genesis
from venire.review.bundle import read_bundle, verify_bundle
from venire.review.document import Document, DocumentIdentity
from venire.review.findings import list_findings
from venire.review.report import render_report
from venire.review.spreadsheet import escape_cell, render_csv

NAME = "<img src=x>&amp;.pdf"
CLAUSES = [
    "3.10 Governing Law",
    "This Agreement shall be governed by the laws of the State of New York.",
    "4. Headings are for reference only.",
    '=HYPERLINK("x") </td><script>alert(1)</script> &lt; {{ 7 * 7 }}, and so on',
    "[Not reviewed: an image on page 7.]",
]


@pytest.fixture(scope="module")
def bundle():
    document = Document(DocumentIdentity(NAME, bytes(32), ""), CLAUSES)
    network = InMemoryNetwork()
    return verify_bundle(certify_document(network, document), network.genesis)


@pytest.fixture
def findings(bundle):
    return list_findings(bundle)


def test_version_1_bundle_gets_the_confidence_of_the_protocol():
    genesis = decode_genesis((VECTOR_DIRECTORY / "genesis.json").read_bytes())
    bundle = verify_bundle(read_bundle(VECTOR_DIRECTORY / "bundle.json"), genesis)
    finding = list_findings(bundle)[3]
    assert finding.category == "governing_law"
    assert finding.confidence == bundle.replies[3].output.confidence >= 0.8


def test_heading_and_unrelated_text_have_no_category(findings):
    assert [(finding.section, finding.category) for finding in findings[:3]] == [
        ("§ 3.10", None),
        ("§ 3.10", "governing_law"),
        ("§ 4", None),
    ]


def test_category_of_possible_heading_is_never_hidden():
    clauses = [*CLAUSES[:2], "SUPPLIER HAS NO LIABILITY FOR LOST PROFITS.", "INSURANCE COVERAGE"]
    network = InMemoryNetwork(node_count=5)
    document = Document(DocumentIdentity(NAME, bytes(32), ""), clauses)
    bundle = verify_bundle(certify_document(network, document), network.genesis)
    findings = list_findings(bundle, min_confidence=0)
    page = lxml.html.fromstring(render_report(bundle, findings, min_confidence=0))
    assert [
        text.rpartition(" ")[0]
        for text in map(
            lxml.html.HtmlElement.text_content, page.xpath("//table[@class='clauses']//td[3]")
        )
    ] == [
        "Heading: Governing law",
        "Governing law",
        "Cap on liability",
        "Uncertain: Insurance",
    ]


def test_zero_threshold_categorizes_all_but_headings(bundle):
    findings = list_findings(bundle, min_confidence=0)
    assert [finding.clause_number for finding in findings if finding.category is None] == [1]


def test_report_shows_markup_as_text(bundle, findings):
    page = lxml.html.fromstring(render_report(bundle, findings, min_confidence=0.9))
    assert page.xpath("//h1/text()") == [NAME]
    assert page.xpath("//table[@class='clauses']//td[2]/text()") == CLAUSES
    assert page.xpath("//script | //img") == []


def test_report_states_limits_and_links_resolve(bundle, findings):
    page = lxml.html.fromstring(render_report(bundle, findings, min_confidence=0.9))
    text = page.text_content()
    assert "proves execution, not legal accuracy" in text
    assert "not reviewed: an image on page 7 (clause 5)." in text
    assert bundle.compute_review_id().hex() in text
    assert {link[1:] for link in page.xpath("//@href")} <= set(page.xpath("//@id"))


def test_unidentified_category_links_to_most_confident_clause(bundle, findings):
    results = [("insurance", 0.9), ("insurance", 0.7), ("insurance", 0.6), ("exclusivity", 0.4)]
    uncertain_findings = [
        finding._replace(
            closest_label=label, confidence=confidence, category=None, heading_category=None
        )
        for finding, (label, confidence) in zip(findings, results, strict=False)
    ]
    page = lxml.html.fromstring(render_report(bundle, uncertain_findings, min_confidence=0.8))
    # The first clause is a heading.
    assert page.xpath("//*[@id='candidates']/a/@href") == ["#clause-2"]
    assert page.xpath("string(//*[@id='clause-2']/td[3])") == "Uncertain: Insurance 0.70"


def test_report_marks_unreliable_category_and_unclassified_clause(bundle, findings):
    findings[1] = findings[1]._replace(category="exclusivity", confidence=0.8999)
    findings[2] = findings[2]._replace(closest_label=None)
    page = lxml.html.fromstring(render_report(bundle, findings))
    assert page.xpath("string(//*[@id='clause-2']/td[3])") == "Exclusivity (unreliable) 0.89"
    assert "unread, because they are too long for the model: 3." in page.text_content()
    assert "verifier.html" in page.text_content()


def test_csv_has_row_for_each_clause(findings):
    rows = list(csv.DictReader(io.StringIO(render_csv(findings).decode("utf-8-sig"))))
    assert [row["text"] for row in rows] == [*CLAUSES[:3], "'" + CLAUSES[3], CLAUSES[4]]
    assert [row["category"] for row in rows[:2]] == ["no category", "governing_law"]
    assert (rows[4]["category"], rows[4]["confidence"]) == ("not reviewed", "")
    assert rows[1]["section"] == "§ 3.10"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("+SUM(A1)", "'+SUM(A1)"),
        ("- item", "'- item"),
        ("@name", "'@name"),
        ("fees;=A1", "fees;'=A1"),
        ("1,000", "'1,000"),
        ("fees; a-b = c", "fees; a-b = c"),
        ("", ""),
    ],
)
def test_escape_cell_keeps_text_as_text(text, expected):
    assert escape_cell(text) == expected
