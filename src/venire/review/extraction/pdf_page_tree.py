"""Page trees that PDFium reads incompletely."""

from io import BytesIO

from pypdf import PdfWriter
from pypdf.generic import NameObject, NumberObject

from venire.review.errors import DocumentError
from venire.review.extraction.pdf_layers import PARSE_ERRORS
from venire.review.limits import check_page_count


def flatten_page_tree(content: bytes) -> bytes:
    """Return a copy of an unencrypted file that counts every page, and in which none inherits."""
    try:
        writer = PdfWriter(clone_from=BytesIO(content))
        check_page_count(page_count := len(writer.flattened_pages or ()))
        root = writer.root_object["/Pages"]
        root.get_object()[NameObject("/Count")] = NumberObject(page_count)  # type: ignore[index]
        writer.write(buffer := BytesIO())
    except PARSE_ERRORS as error:
        raise DocumentError(f"the file's page tree is damaged: {str(error)!r:.200}") from error
    return buffer.getvalue()
