"""Encodes the items of a payload. Each text is compressed alone, so that its size reveals nothing
about another request.
"""

from typing import Final

import zstandard

from venire.protocol.limits import MAX_TEXT_SIZE_BYTES

# The first byte of an item.
_RAW_CODEC: Final = b"\x00"
_ZSTD_CODEC: Final = b"\x01"
# A clause is too short to repeat itself, so it refers to these phrases. Stored texts need these
# exact bytes: another dictionary needs another codec.
_DICTIONARY: Final = zstandard.ZstdCompressionDict(
    b"IN NO EVENT SHALL EITHER PARTY BE LIABLE TO THE OTHER FOR ANY INDIRECT, SPECIAL, INCIDENTAL, "
    b"PUNITIVE OR CONSEQUENTIAL DAMAGES, INCLUDING LOSS OF PROFITS, ARISING OUT OF THIS AGREEMENT, "
    b"WHETHER IN CONTRACT, TORT OR OTHERWISE, EVEN IF ADVISED OF THE POSSIBILITY OF SUCH LIABILITY. "
    b"Notwithstanding anything to the contrary contained herein, Notwithstanding the foregoing, "
    b"Except as otherwise expressly provided in Article Exhibit Schedule Confidential Information "
    b"Distributor Supplier Customer Contractor Consultant Manufacturer Purchaser Buyer Seller "
    b"Licensor hereby grants to Licensee a non-exclusive, non-transferable, perpetual, irrevocable, "
    b"worldwide, royalty-free license, with the right to sublicense, to use, reproduce, distribute, "
    b"market, promote, develop, manufacture, import, offer for sale and sell the Licensed Products "
    b"and Services in the Territory. all right, title and interest in and to the Intellectual "
    b"Property Rights, patents, trademarks, copyrights, trade secrets, software, technology, "
    b"materials, information and other intellectual property rights shall maintain, at its own "
    b"expense, commercial general liability insurance coverage with limits of not less than "
    b"$1,000,000 per occurrence and in the aggregate, naming as an additional insured under the "
    b"policies. independent certified public accountant to inspect and audit the books and records "
    b"during normal business hours, upon reasonable advance notice, no more than once per calendar "
    b"year, for the purpose of verifying compliance with the minimum purchase requirements. fees, "
    b"costs and expenses, net revenue, price, payment of the total amount paid or payable percent "
    b"(10%) of each quarter indemnification obligations, gross negligence or willful misconduct, "
    b"representations and warranties, claims, damages, losses arising out of or in connection with "
    b"or relating to the performance of directly or indirectly, solicit any employee or customer, or "
    b"engage in any business that competes with any other person or entity. commercially reasonable "
    b"efforts to the extent permitted by applicable law, in its sole discretion, on behalf of "
    b"Change of Control, merger, consolidation, acquisition or sale of all or substantially all of "
    b"its assets to a successor. Neither party may assign or otherwise transfer any of its rights or "
    b"obligations hereunder, in whole or in part, to any third party without the prior written "
    b"consent of the other Party, which consent shall not be unreasonably withheld or delayed. "
    b"This Agreement shall be governed by and construed in accordance with the laws of the State of "
    b"New York, Delaware, California, United States, without regard to its conflict of laws "
    b"principles or any other jurisdiction. The initial term shall commence on the Effective Date "
    b"and shall continue in full force and effect for a period of twelve (12) months, unless earlier "
    b"terminated, and thereafter will automatically renew for successive one (1) year periods, two "
    b"(2) three (3) five (5) years following the date of expiration or termination of this Agreement "
    b"for any reason. Either party may terminate this Agreement immediately at any time by giving at "
    b"least ninety (90) sixty (60) within thirty (30) days after receipt of written notice to the "
    b"other party prior to the end of the then-current Renewal Term; provided, however, that In the "
    b"event that a material breach including, but not limited to, including, without limitation, "
    b"with respect to such pursuant to Section as set forth in Section Subject to the terms and "
    b"conditions of this Agreement, during the Term, the Company and its Affiliates shall have the "
    b"right to The Parties acknowledge and agrees that it will not be required to under this Agreement",
    dict_type=zstandard.DICT_TYPE_RAWCONTENT,
)
_COMPRESSOR: Final = zstandard.ZstdCompressor(
    dict_data=_DICTIONARY,
    compression_params=zstandard.ZstdCompressionParameters(
        format=zstandard.FORMAT_ZSTD1_MAGICLESS, compression_level=3, write_content_size=0
    ),
)
_DECOMPRESSOR: Final = zstandard.ZstdDecompressor(
    dict_data=_DICTIONARY, format=zstandard.FORMAT_ZSTD1_MAGICLESS
)


def encode_raw_item(data: bytes) -> bytes:
    return _RAW_CODEC + data


def compress_item(text: bytes) -> bytes:
    return min(encode_raw_item(text), _ZSTD_CODEC + _COMPRESSOR.compress(text), key=len)


def decode_item(item: bytes) -> bytes:
    if item.startswith(_RAW_CODEC):
        return item[1:]
    return _DECOMPRESSOR.stream_reader(item[1:]).read(MAX_TEXT_SIZE_BYTES)
