"""Values, marks and pages of a PDF that its stored text order or its page tree misrepresents."""

import pytest
from reportlab.pdfgen.canvas import Canvas

from tests.review.documents import extract_clauses
from tests.review.pdf_files import FIRST_PAGE_TEXT, HELVETICA, build_pdf, build_stream, draw_lines

LINK = b"/Annots[<</Subtype/Link/Rect[72 690 120 712]/Border[0 0 0]>>]"
UNMAPPED_FONT = b"/Subtype/Type0/Encoding/Identity-H/DescendantFonts[<</Subtype/CIDFontType2>>]"


def list_clauses(content):
    return extract_clauses(content, suffix=".pdf", encoding="")


def draw_text(x, y, text):
    return b"BT /F 12 Tf %d %d Td (%s) Tj ET " % (x, y, text.encode())


@pytest.mark.parametrize("blank", [" " * 18, "_" * 9])
def test_field_values_stay_in_their_sentences(blank):
    canvas = Canvas(None)
    for y, start, value, end in [
        (700, "The law of ", "Ohio", " applies."),
        (684, "It lasts ", "2", " years."),
    ]:
        canvas.drawString(72, y, start + blank + end)
        canvas.acroForm.textfield(
            value=value, x=72 + canvas.stringWidth(start), y=y - 4, width=58, height=16
        )
    canvas.drawString(72, 668, "The remarks are:")
    canvas.acroForm.textfield(value="none apply.", x=72, y=640, width=200, height=18)
    canvas.drawString(72, 620, "Fees apply.")
    assert list_clauses(canvas.getpdfdata()) == [
        "The law of Ohio applies.",
        "It lasts 2 years.",
        "The remarks are: none apply.",
        "Fees apply.",
    ]


@pytest.mark.parametrize("is_capped", [False, True])
def test_choices_are_read(is_capped):
    canvas = Canvas(None)
    for y, text in [
        (700, "Liability is capped."),
        (680, "Liability is unlimited."),
        (660, "Fees apply."),
    ]:
        canvas.drawString(90, y, text)
    canvas.acroForm.radio(name="cap", value="a", selected=is_capped, x=72, y=698, size=12)
    canvas.acroForm.radio(name="cap", value="b", selected=not is_capped, x=72, y=678, size=12)
    canvas.acroForm.checkbox(name="fees", checked=is_capped, x=72, y=658, size=12)
    canvas.drawString(72, 630, "The law is that of")
    state = "Ohio" if is_capped else "Utah"
    canvas.acroForm.listbox(
        name="law", value=state, options=["Ohio", "Utah"], x=180, y=605, height=40
    )
    marks = "☒☐☒" if is_capped else "☐☒☐"
    assert list_clauses(canvas.getpdfdata()) == [
        f"{marks[0]} Liability is capped.",
        f"{marks[1]} Liability is unlimited.",
        f"{marks[2]} Fees apply.",
        f"The law is that of {state}",
    ]


def test_positioned_word_joins_its_sentence():
    content = draw_lines("The Supplier is        liable.", "The Buyer pays.", "Fees apply.")
    clauses = list_clauses(build_pdf(build_stream(content + draw_text(157, 700, "not"))))
    assert clauses[1:] == ["The Supplier is not liable.", "The Buyer pays.", "Fees apply."]


def test_columns_stay_apart():
    content = draw_lines("The Supplier is not", "liable for a delay.")
    content += draw_text(180, 700, "The Buyer pays all") + draw_text(180, 686, "fees in advance.")
    assert list_clauses(build_pdf(build_stream(content)))[1:] == [
        "The Supplier is not liable for a delay.",
        "The Buyer pays all fees in advance.",
    ]


def test_superscript_does_not_continue_number_or_sentence():
    parts = [b"The cap is $50,000", b"1", b" from the 1", b"st", b" day.", b"23", b" Fees apply."]
    operations = b"".join(
        b"/F %s Ts (%s) Tj " % (b"7 Tf 4" if index % 2 else b"12 Tf 0", part)
        for index, part in enumerate(parts)
    )
    assert list_clauses(build_pdf(build_stream(b"BT 72 700 Td %sET" % operations)))[1:] == [
        "The cap is $50,000¹ from the 1st day.²³",
        "Fees apply.",
    ]


def test_annotation_keeps_inherited_size_and_resources():
    content = build_pdf(
        build_stream(draw_text(620, 700, "Tax too.") + b"/Y Do"),
        build_stream(draw_text(72, 600, "Fees apply."), b"/Subtype/Form/BBox[0 0 842 792]"),
        page_entries=LINK,
    )
    inherited = (
        b"/MediaBox[0 0 842 792]/Resources<</Font<</F<<%s>>>>/XObject<</Y 7 0 R>>>>" % HELVETICA
    )
    content = content.replace(b"/MediaBox", b"/MediaBoX").replace(b"/Resources", b"/ResourceZ")
    clauses = list_clauses(content.replace(b"/Count 2", b"/Count 2" + inherited))
    assert clauses == [FIRST_PAGE_TEXT, "Tax too.", "Fees apply."]


def test_pages_beyond_declared_count_are_read():
    content = build_pdf(build_stream(draw_lines("Tax too."))).replace(b"/Count 2", b"/Count 1")
    assert list_clauses(content) == [FIRST_PAGE_TEXT, "Tax too."]


def test_one_unmapped_word_has_notice():
    lines = [f"The Supplier delivers lot {number} to the Buyer." for number in range(20)]
    operations = (
        draw_lines(*lines) + b"BT /F 12 Tf 72 300 Td (It is ) Tj /G 12 Tf <005100520057> Tj ET"
    )
    content = build_pdf(
        build_stream(operations), font=HELVETICA + b">>/G<</Type/Font" + UNMAPPED_FONT
    )
    assert list_clauses(content)[-2:] == [
        "It is \ufffd\ufffd\ufffd",
        "[Not reviewed: text in an unreadable font on page 2.]",
    ]


@pytest.mark.parametrize(
    "font",
    [
        pytest.param(HELVETICA, id="standard font"),
        pytest.param(HELVETICA + b"/Encoding<</Differences[1/space]>>", id="custom font"),
    ],
)
def test_wrong_mapping_does_not_change_text(font):
    mapping = (
        b"1 begincodespacerange<00><FF>endcodespacerange 1 beginbfrange<61><79><0062>endbfrange"
    )
    content = build_pdf(
        build_stream(draw_lines("Tax too.")), build_stream(mapping), font=font + b"/ToUnicode 7 0 R"
    )
    assert list_clauses(content)[1:] == ["Tax too."]


@pytest.mark.parametrize(
    "rules",
    [
        pytest.param(
            b"".join(b"%d %d 100 14 re S " % (x, y) for x in (68, 168, 268) for y in (683, 697)),
            id="ruled",
        ),
        pytest.param(b"", id="unruled"),
    ],
)
def test_table_value_keeps_its_column(rules):
    header = (
        draw_text(72, 700, "Duty") + draw_text(172, 700, "Seller") + draw_text(272, 700, "Buyer")
    )
    for x, expected in [(172, "Tax Yes"), (272, "Tax [empty] Yes")]:
        content = rules + header + draw_text(72, 686, "Tax") + draw_text(x, 686, "Yes")
        assert (
            " ".join(list_clauses(build_pdf(build_stream(content)))[1:])
            == f"Duty Seller Buyer {expected}"
        )


@pytest.mark.parametrize("is_floated", [False, True])
@pytest.mark.parametrize(
    ("cap", "rest", "start"),
    [("N", "o", "No"), ("A", "ny", "Any"), ("A", "third", "A third"), ("B", "Each", "B Each")],
)
def test_drop_cap_starts_its_paragraph(cap, rest, start, is_floated):
    canvas = Canvas(None)
    parts = [(38, 72, 665, cap), (12, 72, 720, "Fees apply.")][:: 1 if is_floated else -1]
    x = 72 + canvas.stringWidth(cap, "Helvetica", 38)
    parts += [(12, x, 687, f"{rest} party may assign"), (12, x, 673, "this Agreement.")]
    for size, left, baseline, text in parts:
        canvas.setFont("Helvetica", size)
        canvas.drawString(left, baseline, text)
    expected = ["Fees apply.", f"{start} party may assign this Agreement."]
    assert list_clauses(canvas.getpdfdata()) == expected


def test_hanging_number_of_the_right_column_stays_in_its_column():
    left = ["For any delay,", "however it arises,", "the Supplier is not", "liable."]
    content = b"".join(draw_text(72, 700 - 14 * row, text) for row, text in enumerate(left))
    content += draw_text(175, 700, "2.1") + draw_text(210, 700, "The Buyer pays")
    content += draw_text(210, 686, "all fees.")
    content += draw_text(175, 672, "2.2") + draw_text(210, 672, "The Buyer insures it.")
    assert list_clauses(build_pdf(build_stream(content)))[1:] == [
        " ".join(left),
        "2.1 The Buyer pays all fees.",
        "2.2 The Buyer insures it.",
    ]


def list_clauses_with_footer(pages, footer, y=40):
    canvas = Canvas(None)
    for number, lines in enumerate(pages, start=1):
        for index, line in enumerate(lines):
            canvas.drawString(72, 700 - 14 * index, line)
        canvas.drawString(250, y, footer.format(number))
        canvas.showPage()
    return list_clauses(canvas.getpdfdata())


@pytest.mark.parametrize("footer", ["{} | Page", "Services Agreement {}"])
def test_numbered_footer_does_not_split_a_sentence_in_capitals(footer):
    start, end = "EXCEPT FOR FRAUD OF ITS OFFICERS, THE SUPPLIER SHALL NOT", "BE LIABLE FOR DELAYS."
    pages = [["Fees apply.", start], [end, "Tax applies."], ["The Buyer may audit."]]
    assert f"{start} {end}" in list_clauses_with_footer(pages, footer)


@pytest.mark.parametrize("y", [40, 100])
@pytest.mark.parametrize("footer", ["{} | Page", "Services Agreement {}"])
def test_numbered_footer_does_not_join_the_next_page(footer, y):
    pages = [["Fees apply."], ["The Buyer may audit."], ["Tax applies."]]
    assert "The Buyer may audit." in list_clauses_with_footer(pages, footer, y)


@pytest.mark.parametrize("y", [40, 800])
def test_numbered_line_in_the_margin_follows_the_body(y):
    footer = "Agreement for the supply of goods and related services, sheet {}"
    pages = [["The Buyer shall not:"], ["(a) resell the goods."], ["Signed by:"]]
    assert list_clauses_with_footer(pages, footer, y)[:2] == [
        "The Buyer shall not: (a) resell the goods.",
        "Signed by:",
    ]


@pytest.mark.parametrize("text", ["be liable.", "Buyer's costs."])
def test_row_that_continues_on_a_page_has_no_empty_cells(text):
    rules = b"".join(b"%d 697 100 14 re S " % x for x in (68, 168, 268))
    font = HELVETICA + b"/Encoding/WinAnsiEncoding"
    clauses = list_clauses(build_pdf(build_stream(rules + draw_text(272, 700, text)), font=font))
    assert " ".join(clauses) == f"{FIRST_PAGE_TEXT} {text}"


@pytest.mark.parametrize("spacing", [0, 1, 1.5, 2, 3, 5])
def test_expanded_letter_spacing_splits_no_word(spacing):
    text = "It is not liable to John Smith for $50,000 in a year."
    canvas = Canvas(None)
    canvas.setFont("Helvetica", 11)
    # LibreOffice stores the spacing as an offset after each character.
    offsets = "".join(f"({character}){-1000 * spacing / 11:.0f}" for character in text)
    canvas.addLiteral(f"BT 20 700 Td [{offsets}] TJ ET")
    assert list_clauses(canvas.getpdfdata()) == [text]


def test_gaps_between_letters_stay_in_a_line_without_stored_spaces():
    canvas = Canvas(None)
    canvas.setFont("Helvetica", 11)
    canvas.addLiteral("BT 20 700 Td [(A)-330(B)-330(C)-330(D)-330(E)-330(F)] TJ ET")
    assert list_clauses(canvas.getpdfdata()) == ["A B C D E F"]


def test_cells_of_one_letter_stay_apart():
    canvas = Canvas(None)
    canvas.setFont("Helvetica", 11)
    canvas.addLiteral("BT 20 700 Td [(Site one)-900(Y)-330(N)-330(Y)-330(N)-330(N)-330(Y)] TJ ET")
    assert list_clauses(canvas.getpdfdata()) == ["Site one Y N Y N N Y"]


def draw_with_fallback_font(text, fallback_characters):
    """LibreOffice stores one object for each font of a line, with gaps for the other's glyphs."""
    canvas = Canvas(None)
    canvas.setFont("Helvetica", 10)
    for is_fallback in (False, True):
        items, offset, start = [], 0, None
        for character in text:
            if (character in fallback_characters) == is_fallback:
                items.append(f"({character})" if start is None else f"{-offset:.0f}({character})")
                offset, start = 0, offset if start is None else start
            else:
                offset += canvas.stringWidth(character, "Helvetica", 1000)
        canvas.addLiteral(f"BT {20 + start / 100} 700 Td [{''.join(items)}] TJ ET")
    return canvas.getpdfdata()


@pytest.mark.parametrize(
    "text", ["O Yes X No", "The Tenant O may X may not sublet.", "The fee is $500 a unit."]
)
def test_glyphs_of_a_fallback_font_stay_in_place(text):
    assert list_clauses(draw_with_fallback_font(text, "OX$")) == [text]


@pytest.mark.parametrize("offset", range(6))
def test_value_over_underscores_of_its_line_stays_whole(offset):
    content = draw_text(72, 700, "It costs ________ a year.") + draw_text(125 + offset, 700, "750")
    assert "750" in " ".join(list_clauses(build_pdf(build_stream(content))))
