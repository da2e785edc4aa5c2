"""A builder of PDF files from raw objects, for structures that PDF libraries refuse to write."""

FLATE = b"/Filter/FlateDecode"
HELVETICA = b"/Subtype/Type1/BaseFont/Helvetica"
FIRST_PAGE_TEXT = "Fees are due monthly."


def build_stream(data, entries=b""):
    return b"<<%s/Length %d>>\nstream\n%s\nendstream" % (entries, len(data), data)


def draw_lines(*lines):
    operations = (b"(%s) Tj 0 -14 Td " % line.encode() for line in lines)
    return b"BT /F 12 Tf 72 700 Td %sET " % b"".join(operations)


def build_nested_forms(*, depth, call_count):
    """Return objects 7 and up: forms of which each draws the next one `call_count` times."""
    entries = b"/Subtype/Form/BBox[0 0 612 792]"
    return [
        build_stream(
            b"/X Do " * call_count, entries + b"/Resources<</XObject<</X %d 0 R>>>>" % number
        )
        for number in range(8, 8 + depth)
    ] + [build_stream(draw_lines("Nested text."), entries)]


def build_pdf(
    content, *other_objects, page_entries=b"", catalog_entries=b"", resources=b"", font=HELVETICA
):
    """Return a page of FIRST_PAGE_TEXT and a page of `content`, in which /X is object 7."""
    page = (
        b"<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Contents %d 0 R"
        b"/Resources<</Font<</F<</Type/Font%s>>>>/XObject<</X 7 0 R>>%s>>%s>>"
    )
    objects = [
        b"<</Type/Catalog/Pages 2 0 R%s>>" % catalog_entries,
        b"<</Type/Pages/Kids[3 0 R 5 0 R]/Count 2>>",
        page % (4, HELVETICA, b"", b""),
        build_stream(draw_lines(FIRST_PAGE_TEXT)),
        page % (6, font, resources, page_entries),
        content,
        *other_objects,
    ]
    body = b"%PDF-1.7\n"
    table = b"xref\n0 %d\n0000000000 65535 f \n" % (len(objects) + 1)
    for number, pdf_object in enumerate(objects, start=1):
        table += b"%010d 00000 n \n" % len(body)
        body += b"%d 0 obj\n%s\nendobj\n" % (number, pdf_object)
    trailer = b"trailer<</Root 1 0 R/Size %d>>\nstartxref\n%d\n" % (len(objects) + 1, len(body))
    return body + table + trailer + b"%%EOF"
