"""The columns of a PDF's tables, with and without rules, and across pages."""

import re
from io import BytesIO
from random import Random

import pytest
from reportlab.lib.styles import ParagraphStyle
from reportlab.pdfgen.canvas import Canvas
from reportlab.platypus import BalancedColumns, Paragraph, SimpleDocTemplate, Table

from tests.review.documents import PARAGRAPHS
from tests.review.test_pdf_layout import list_clauses
from tests.review.test_visible_text import WORDS

HEADER = ["Duty", "Seller", "Buyer"]
NOTICE = "[Not reviewed: the columns of a table on page 1.]"
SUBHEADING = "Other duties that arise after the delivery"


def read_rows(*pages, is_ruled=False):
    """Return the text of pages of rows. A cell is a text, or the position and a text."""
    canvas = Canvas(None)
    for rows in pages:
        for index, row in enumerate(rows):
            y = 700 - 16 * index
            for column, cell in enumerate(row):
                x, text = cell if isinstance(cell, tuple) else (72 + 130 * column, cell)
                canvas.drawString(x, y, text)
                canvas.rect(x - 4, y - 4, 130, 16, stroke=is_ruled)
        canvas.showPage()
    return " ".join(list_clauses(canvas.getpdfdata()))


def read_flowables(flowables):
    SimpleDocTemplate(buffer := BytesIO()).build(flowables)
    return " ".join(list_clauses(buffer.getvalue()))


@pytest.mark.parametrize("headers", [[], [HEADER]], ids=["one header", "repeated header"])
@pytest.mark.parametrize(
    ("start", "end"),
    [
        ("It is paid at the", "Buyer's cost."),
        ("The Seller pays Annual", "Fees."),
        ("The Seller", "pays all fees."),
    ],
)
def test_sentence_in_a_cell_continues_on_the_next_page(start, end, headers):
    pages = [HEADER, ["Tax", "No", start]], [*headers, ["", "", end], ["Freight", "", "Yes"]]
    expected = f"Duty Seller Buyer Tax No {start} {end} Freight [empty] Yes"
    assert read_rows(*pages, is_ruled=True) == expected


@pytest.mark.parametrize("is_ruled", [False, True])
def test_first_row_of_a_page_keeps_its_columns(is_ruled):
    pages = [HEADER, ["Tax", "yes", "no"]], [["", "no", "yes"], ["Freight", "", "yes"]]
    expected = "Duty Seller Buyer Tax yes no [empty] no yes Freight [empty] yes"
    assert read_rows(*pages, is_ruled=is_ruled) == expected


def test_column_of_labels_needs_no_header():
    rows = [["", "Seller", "Buyer"], ["Tax", "Yes", ""], ["Freight", "", "Yes"]]
    assert read_rows(rows) == "Seller Buyer Tax Yes Freight [empty] Yes"


def test_value_between_two_columns_has_notice():
    assert read_rows([HEADER, ["Tax", (270, "Yes")]]) == (
        "Duty Seller Buyer Tax Yes [Not reviewed: the columns of a table on page 1.]"
    )


@pytest.mark.parametrize(
    "rows",
    [
        [["1.1", "(a)", "Fees"], ["", "(b)", "Taxes"]],
        [["To:", "Acme", "Copy to:", "Beta"], ["", "Dover", "", "London"]],
        [["SELLER", "BUYER"], ["", "Director"]],
        [HEADER, ["Tax", "Paid", "No"], ["", "monthly"]],
    ],
    ids=["list", "addresses", "signatures", "wrapped line"],
)
def test_aligned_text_has_no_empty_cells(rows):
    assert read_rows(rows) == " ".join(text for row in rows for text in row if text)


@pytest.mark.parametrize("column_count", [2, 3, 4])
def test_justified_columns_have_no_empty_cells(column_count):
    paragraphs = [Paragraph(text, ParagraphStyle("body", alignment=4)) for text in PARAGRAPHS * 3]
    text = read_flowables([BalancedColumns(paragraphs, nCols=column_count)])
    assert "[" not in text


def test_each_value_of_a_generated_table_keeps_its_column():
    for seed in range(40):
        random = Random(seed)
        header = ["Duty", "Seller", "Buyer", "Agent", "Bank"][: random.randint(3, 5)]
        rows = [
            [
                f"Lot{index}",
                *(random.choice(["", f"${index}{column}0"]) for column in range(2, len(header))),
                "Yes",
            ]
            for index in range(random.randint(1, 60))
        ]
        alignment = random.choice(["LEFT", "CENTER", "RIGHT"])
        style = [("ALIGN", (1, 0), (-1, -1), alignment)]
        rule = random.choice(["GRID", "BOX", "LINEBELOW", None])
        style += [(rule, (0, 0), (-1, -1), 0.5, "black")] * bool(rule)
        table = Table([header, *rows], colWidths=random.randint(55, 85), style=style)
        text = read_flowables([Paragraph("Fees apply."), table])
        expected = " ".join(cell or "[empty]" for row in [header, *rows] for cell in row)
        # Without rules, a centered value between two empty cells looks like one that spans them.
        # So does a right-aligned value after two or more, if it is the only value of its row.
        if alignment != "LEFT" and rule != "GRID":
            pattern = {
                "CENTER": r"\[empty\] (\$\d+) \[empty\]",
                "RIGHT": r"(Lot\d+)(?: \[empty\]){2,}(?= Yes)",
            }[alignment]
            expected, row_count = re.subn(pattern, r"\1", expected)
            text, notice_count = re.subn(r" \[Not reviewed: the columns of a table.*?]", "", text)
            assert bool(notice_count) == bool(row_count), f"{seed=}"
        assert text == f"Fees apply. {expected}", f"{seed=}"


def test_next_table_has_its_own_columns():
    rows = [[*HEADER, "Bank"], ["Tax", "", "", "Yes"], ["Fees:"]]
    rows += [["Item", (290, "Net"), (470, "Gross")], ["Pump", (470, "$9")]]
    assert read_rows(rows).endswith("Yes Fees: Item Net Gross Pump [empty] $9")


def test_generated_rows_that_cross_pages_keep_their_sentences():
    style = ParagraphStyle("cell")
    for seed in range(10):
        random = Random(seed)
        sentences = [
            " ".join(["The", *random.choices(WORDS, k=random.randint(5, 90)), "applies."])
            for _ in range(random.randint(5, 15))
        ]
        rows = [[f"Lot{index}", "", Paragraph(text, style)] for index, text in enumerate(sentences)]
        is_ruled = random.random() < 0.5
        table = Table(
            [HEADER, *rows],
            colWidths=[60, 60, random.randint(120, 200)],
            style=[("VALIGN", (0, 0), (-1, -1), "TOP")]
            + [("GRID", (0, 0), (-1, -1), 0.5, "black")] * is_ruled,
            repeatRows=is_ruled and random.randrange(2),
            splitByRow=0,
            splitInRow=30,
        )
        text = read_flowables([table])
        for index, sentence in enumerate(sentences):
            assert f"Lot{index} [empty] {sentence}" in text, f"{seed=} {index=}"


def test_row_with_a_new_label_does_not_continue_the_previous_one():
    pages = (
        [HEADER, ["Tax", "No", "up to the amount due"]],
        [HEADER, ["Freight", "", "at its cost"]],
    )
    assert read_rows(*pages, is_ruled=True).count("Freight [empty] at its cost") == 1


def test_lowercase_value_keeps_its_column():
    assert read_rows([HEADER, ["Tax", "", "at its cost"]]).endswith("Tax [empty] at its cost")


@pytest.mark.parametrize("label", ["Back up all of the data", "Back up the data;", "back up data"])
def test_first_row_of_a_page_with_a_long_label_keeps_its_column(label):
    pages = [HEADER, [label, "5 hours", ""]], [HEADER, [label, "", "7 hours"]]
    assert f"{label} [empty] 7 hours" in read_rows(*pages, is_ruled=True)


def test_centered_value_that_can_span_columns_has_notice():
    rows = [["Service", "Year 1", "Year 2", "Year 3"], ["Support", "Free of charge", "", ""]]
    style = [("ALIGN", (0, 0), (-1, -1), "CENTER"), ("SPAN", (1, 1), (3, 1))]
    text = read_flowables([Table(rows, colWidths=100, style=style)])
    assert text.endswith(f"Support Free of charge {NOTICE}")


@pytest.mark.parametrize(
    "rows",
    [
        [["Phase two: operation of the production service"], ["Freight", "", "Yes"]],
        [["Keep all of the"], ["data for a year", "", "Yes"]],
        [[], [], ["", "(a)", "No refund."]],
    ],
    ids=["subheading", "wrapped label", "indented list"],
)
def test_uncertain_row_has_notice_instead_of_placeholders(rows):
    rows = [HEADER, ["Tax", "Yes"], *rows]
    assert read_rows(rows) == " ".join([*(text for row in rows for text in row if text), NOTICE])


def test_row_after_a_large_gap_keeps_its_column_or_has_notice():
    text = read_rows([HEADER, ["Tax", "Yes"], [], [], [], ["Freight", "", "Yes"]])
    assert "Freight [empty] Yes" in text or NOTICE in text


def test_placeholders_do_not_join_a_row_to_the_next_line():
    canvas = Canvas(None)
    rows = [["The parties agree to the following terms."], [*HEADER, "Bank"], ["Tax", "", "", "No"]]
    for index, row in enumerate([*rows, ["2. This Agreement ends after one year."]]):
        for column, text in enumerate(row):
            canvas.drawString(72 + 130 * column, 700 - 16 * index, text)
    assert list_clauses(canvas.getpdfdata())[-1] == "2. This Agreement ends after one year."


@pytest.mark.parametrize("rules", [[], [("GRID", (0, 0), (-1, -1), 0.5, "black")]])
def test_value_that_ends_each_page_is_no_footer(rules):
    rows = [[f"Back up the logs\nof site {index}", "Included"] for index in range(60)]
    table = Table(rows, style=[("VALIGN", (0, 0), (-1, -1), "TOP"), *rules])
    assert read_flowables([table]).split() == " ".join(map(" ".join, rows)).split()


def test_only_value_of_each_page_is_listed(recorder):
    pages = [[[f"The charge for {name} is"], ["Included"]] for name in ("hosting", "support")]
    read_rows(*pages, is_ruled=True)
    assert recorder.list_omissions() == [("repeated", 2, "Included")]
    assert "moved" in recorder.find_guess_reasons("Included")


@pytest.mark.parametrize("later_rows", [[], [["Escrow", "", "", "$11"], ["Backup", "", "$50"]]])
def test_incomplete_row_after_a_subheading_is_no_header(later_rows):
    rows = [
        ["Service", "Basic", "Standard", "Premium"],
        ["Hosting", "$100", "$200", "$300"],
        ["Optional services, charged in addition to the fee"],
        ["Training", "", "$75", "$80"],
        *later_rows,
    ]
    assert read_rows(rows) == " ".join([*(text for row in rows for text in row if text), NOTICE])


@pytest.mark.parametrize("margin_y", [30, 810], ids=["footer", "header"])
def test_margin_line_that_recurs_in_the_body_stays_out_of_sentences(margin_y):
    canvas = Canvas(None)
    for name in ("Seller", "Buyer"):
        lines = [f"The {name} signs copy {letter} of this Agreement." for letter in "ABCDEFGH"]
        lines.insert(4, "Acme Limited")
        for index, line in enumerate(lines):
            canvas.drawString(72, 700 - 16 * index, line)
        canvas.drawString(72, margin_y, "Acme Limited")
        canvas.showPage()
    text = " ".join(list_clauses(canvas.getpdfdata()))
    assert "Seller signs copy H of this Agreement. The Buyer signs copy A" in text
    assert text.count("Acme Limited") == 3


def test_unaligned_row_after_a_subheading_keeps_its_columns_or_has_notice():
    rows = [
        ["Service", "Basic", "Standard", "Premium"],
        ["Hosting", "$100", "$200", "$300"],
        ["Optional services, charged in addition to the fee"],
        ["Training", (340, "$75"), (470, "$80")],
    ]
    text = read_rows(rows)
    assert NOTICE in text or "Training [empty] $75" in text


@pytest.mark.parametrize("separator", [[[SUBHEADING], []], [[], [], []]], ids=["subheading", "gap"])
def test_unaligned_row_with_a_value_of_an_earlier_row_has_notice(separator):
    rows = [HEADER, ["Tax", "Yes", "No"], *separator, ["Freight", (345, "Yes")]]
    assert read_rows(rows).endswith(f"Freight Yes {NOTICE}")


def test_unaligned_row_of_new_words_after_a_subheading_is_marked(recorder):
    read_rows([HEADER, ["Tax", "Yes", "No"], [SUBHEADING], [], ["Freight", (345, "Half")]])
    assert "table" in recorder.find_guess_reasons("Half")


def test_table_with_its_own_header_after_a_large_gap_has_placeholders():
    rows = [HEADER, ["Tax", "Yes"], [], [], [], ["Item", "Net", "Gross"], ["Pump", "", "$9"]]
    assert read_rows(rows).endswith("Item Net Gross Pump [empty] $9")


def build_table_with_a_right_aligned_span(value):
    rows = [["Service", "Year 1", "Year 2", "Year 3"], ["Support", value, "", ""]]
    style = [("ALIGN", (1, 0), (-1, -1), "RIGHT"), ("SPAN", (1, 1), (3, 1))]
    return Table(rows, colWidths=100, style=style)


def test_right_aligned_value_that_reaches_another_column_has_notice():
    table = build_table_with_a_right_aligned_span("Free of charge in each of the years")
    assert read_flowables([table]).endswith(f"of the years {NOTICE}")


def test_right_aligned_value_that_spans_columns_has_no_placeholders():
    table = build_table_with_a_right_aligned_span("Free")
    assert "Support Free" in read_flowables([table])


def read_pages_with_a_last_line(bodies, last_line, *, top, gap):
    canvas = Canvas(None)
    for body in bodies:
        canvas.drawString(72, top, body)
        canvas.drawString(72, top - gap, last_line)
        canvas.showPage()
    return " ".join(list_clauses(canvas.getpdfdata()))


CHARGES = [f"The monthly charge that is due for {name} is" for name in ("hosting", "support")]


@pytest.mark.parametrize("top", [700, 60], ids=["body", "margin"])
def test_last_line_that_always_adjoins_the_body_is_listed(recorder, top):
    read_pages_with_a_last_line(CHARGES, "Included", top=top, gap=16)
    assert recorder.list_omissions() == [("repeated", 2, "Included")]
    assert recorder.find_guess_reasons("support") & {"removed", "margin"}


def test_last_line_that_adjoins_the_body_inside_a_sentence_is_a_footer():
    bodies = ["The Buyer pays for the", "delivery of each pump."]
    text = read_pages_with_a_last_line(bodies, "Confidential", top=700, gap=16)
    assert text == " ".join([*bodies, "Confidential"])


def test_value_that_ends_each_page_after_a_gap_is_listed(recorder):
    read_pages_with_a_last_line(CHARGES, "Included", top=700, gap=48)
    assert recorder.list_omissions() == [("repeated", 2, "Included")]
    assert "removed" in recorder.find_guess_reasons("support")


def test_footer_that_adjoins_full_pages_stays_out_of_sentences():
    bodies = ["The Supplier delivers each pump to the", "Customer, who inspects it."]
    text = read_pages_with_a_last_line(bodies, "Confidential", top=60, gap=16)
    assert text == " ".join([*bodies, "Confidential"])


@pytest.mark.parametrize(("length", "period"), [(1, 2), (2, 4), (5, 7)])
def test_borders_of_separate_dashes_enclose_cells(length, period):
    canvas = Canvas(None)
    edges = [72, 116, 152, 190]
    for x in edges:
        for y in range(660, 702, period):
            canvas.rect(x, y, 1, length, stroke=False, fill=True)
    for y in (660, 681, 702):
        for x in range(72, 190, period):
            canvas.rect(x, y, length, 1, stroke=False, fill=True)
    for y, row in ((687, ["Freight", "Seller", "Buyer"]), (666, ["Tax", "", "Yes"])):
        for x, text in zip(edges, row, strict=False):
            canvas.drawString(x + 3, y, text)
    assert " ".join(list_clauses(canvas.getpdfdata())) == "Freight Seller Buyer Tax [empty] Yes"


def test_close_columns_without_rules_are_marked(recorder):
    read_rows([["Freight", (116, "Seller"), (152, "Buyer")], ["Tax", (152, "Yes")]])
    assert "table" in recorder.find_guess_reasons("Yes")


def test_right_aligned_value_that_can_span_all_columns_has_notice():
    assert read_flowables([build_table_with_a_right_aligned_span("Free")]).endswith(NOTICE)


def test_right_aligned_value_that_spans_two_columns_is_marked(recorder):
    rows = [["Service", "Year 1", "Year 2"], ["Support", "Free", ""]]
    style = [("ALIGN", (1, 0), (-1, -1), "RIGHT"), ("SPAN", (1, 1), (2, 1))]
    read_flowables([Table(rows, colWidths=100, style=style)])
    assert "table" in recorder.find_guess_reasons("Free")


def test_justified_lines_of_a_cell_get_no_placeholders():
    rows = [["Hosting", "This", "License"], ["", "affirms", "your"], ["", "right", "here."]]
    assert read_rows(rows) == f"Hosting This License affirms your right here. {NOTICE}"


def test_middle_cell_that_continues_on_the_next_page_is_marked(recorder):
    pages = [HEADER, ["Tax", "It is paid at the", "No"]], [["", "Buyer's cost.", ""]]
    read_rows(*pages, is_ruled=True)
    assert "table" in recorder.find_guess_reasons("[empty]")
