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
    b"IN NO EVENT SHALL EITHER PARTY BE LIABLE TO THE OTHER FOR ANY INDIRECT, SPECIAL, INCIDENTAL,"
    b" PUNITIVE OR CONSEQUENTIAL DAMAGES, INCLUDING LOSS OF PROFITS, ARISING OUT OF THIS "
    b"AGREEMENT, WHETHER IN CONTRACT, TORT OR OTHERWISE, EVEN IF ADVISED OF THE POSSIBILITY OF "
    b"SUCH LIABILITY. Notwithstanding anything to the contrary contained herein, Notwithstanding "
    b"the foregoing, Except as otherwise expressly provided in Article Exhibit Schedule "
    b"Confidential Information Distributor Supplier Customer Contractor Consultant Manufacturer "
    b"Purchaser Buyer Seller Licensor hereby grants to Licensee a non-exclusive, non-transferable,"
    b" perpetual, irrevocable, worldwide, royalty-free license, with the right to sublicense, to "
    b"use, reproduce, distribute, market, promote, develop, manufacture, import, offer for sale "
    b"and sell the Licensed Products and Services in the Territory. all right, title and interest "
    b"in and to the Intellectual Property Rights, patents, trademarks, copyrights, trade secrets, "
    b"software, technology, materials, information and other intellectual property rights shall "
    b"maintain, at its own expense, commercial general liability insurance coverage with limits of"
    b" not less than $1,000,000 per occurrence and in the aggregate, naming as an additional "
    b"insured under the policies. independent certified public accountant to inspect and audit the"
    b" books and records during normal business hours, upon reasonable advance notice, no more "
    b"than once per calendar year, for the purpose of verifying compliance with the minimum "
    b"purchase requirements. fees, costs and expenses, net revenue, price, payment of the total "
    b"amount paid or payable percent (10%) of each quarter indemnification obligations, gross "
    b"negligence or willful misconduct, representations and warranties, claims, damages, losses "
    b"arising out of or in connection with or relating to the performance of directly or "
    b"indirectly, solicit any employee or customer, or engage in any business that competes with "
    b"any other person or entity. commercially reasonable efforts to the extent permitted by "
    b"applicable law, in its sole discretion, on behalf of Change of Control, merger, "
    b"consolidation, acquisition or sale of all or substantially all of its assets to a successor."
    b" Neither party may assign or otherwise transfer any of its rights or obligations hereunder, "
    b"in whole or in part, to any third party without the prior written consent of the other "
    b"Party, which consent shall not be unreasonably withheld or delayed. This Agreement shall be "
    b"governed by and construed in accordance with the laws of the State of New York, Delaware, "
    b"California, United States, without regard to its conflict of laws principles or any other "
    b"jurisdiction. The initial term shall commence on the Effective Date and shall continue in "
    b"full force and effect for a period of twelve (12) months, unless earlier terminated, and "
    b"thereafter will automatically renew for successive one (1) year periods, two (2) three (3) "
    b"five (5) years following the date of expiration or termination of this Agreement for any "
    b"reason. Either party may terminate this Agreement immediately at any time by giving at least"
    b" ninety (90) sixty (60) within thirty (30) days after receipt of written notice to the other"
    b" party prior to the end of the then-current Renewal Term; provided, however, that In the "
    b"event that a material breach including, but not limited to, including, without limitation, "
    b"with respect to such pursuant to Section as set forth in Section Subject to the terms and "
    b"conditions of this Agreement, during the Term, the Company and its Affiliates shall have the"
    b" right to The Parties acknowledge and agrees that it will not be required to under this "
    b"Agreement",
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
