"""A sample contract and its clauses."""

import textwrap

from venire.review.extraction.clauses import extract_content

# One list of expected clauses for each paragraph.
_CONTRACT = [
    ["SERVICES AGREEMENT"],
    [
        "This Agreement is made between Müller & Co. GmbH (the “Supplier”) and Example Foods, Inc. "
        "(the “Buyer”), a U.S. corporation with its office at 12 Main St. in Dover."
    ],
    ["ARTICLE I"],
    ["TERM AND PAYMENT"],
    ["1.1 Term of the Agreement"],
    [
        "This Agreement starts at 9:00 a.m. Eastern Time on Jan. 5, 2026 and expires three years "
        "later.",
        "It renews for successive one-year terms unless a party objects under Section 2.",
    ],
    [
        "1.2 Fees.",
        "The Buyer shall pay $1,250.50 for each pallet (i.e. forty cases) within 30 days of the "
        "invoice, by transfer to the account that the Supplier names in Exhibit A.",
        "Late payments bear interest at 1.5% a month.",
    ],
    ["2. General Terms"],
    [
        "(a) The Supplier grants the Buyer a non-exclusive, royalty-free, non-transferable license "
        "to use its trade marks in pre- and post-sale advertising."
    ],
    [
        "(b) IN NO EVENT SHALL EITHER PARTY BE LIABLE FOR INDIRECT, INCIDENTAL OR CONSEQUENTIAL "
        "DAMAGES, EVEN IF IT HAS BEEN ADVISED OF THE POSSIBILITY OF SUCH DAMAGES."
    ],
    ["(c) This Agreement shall be governed by the laws of the State of Delaware."],
]
PARAGRAPHS = [" ".join(clauses) for clauses in _CONTRACT]
CLAUSES = [clause for clauses in _CONTRACT for clause in clauses]
TEXT = "\n\n".join(PARAGRAPHS) + "\n"


def extract_clauses(content, *, suffix, encoding):
    return extract_content(content, suffix=suffix, encoding=encoding).clauses


def wrap_text(width):
    return "\n\n".join(textwrap.fill(paragraph, width) for paragraph in PARAGRAPHS)
