"""Encodes the items of a payload. Each text is compressed alone, so that its size reveals nothing
about another request.
"""

from typing import Final

import zstandard

from venire.protocol.limits import MAX_INPUT_SIZE_BYTES

# The first byte of an item.
_RAW_CODEC: Final = b"\x00"
_ZSTD_CODEC: Final = b"\x01"
# A clause is too short to repeat itself, so it refers to these phrases. Stored texts need these
# exact bytes: another dictionary needs another codec.
_DICTIONARY: Final = zstandard.ZstdCompressionDict(
    b"a material breach including, a successor. Neither party may assign or agrees that it will "
    b"not be required all right, title and interest in and amount paid or payable percent (10%) of"
    b" and audit the books and records during and in the aggregate, and thereafter will "
    b"automatically renew for successive ARISING OUT OF THIS AGREEMENT, at any time by giving at "
    b"least at its own expense, but not limited to, by and construed in accordance with the by "
    b"applicable law, in its sole discretion, commercial general liability insurance coverage with"
    b" limits commercially reasonable efforts to the extent permitted connection with or relating "
    b"to the performance contained herein, Notwithstanding the foregoing, Contractor Consultant "
    b"Manufacturer Purchaser Buyer Seller Licensor damages, losses arising out of or in days after"
    b" receipt of written notice to Delaware, California, United States, each quarter "
    b"indemnification obligations, Effective Date and shall continue in full Either party may "
    b"terminate this Agreement immediately EVEN IF ADVISED OF THE POSSIBILITY OF Except as "
    b"otherwise expressly provided in Article Exhibit Schedule Confidential Information "
    b"Distributor Supplier Customer fees, costs and expenses, following the date of expiration or "
    b"termination for the purpose of verifying compliance with force and effect for a period of "
    b"gross negligence or willful misconduct, hereby grants to Licensee a non-exclusive, import, "
    b"offer for sale and sell the IN NO EVENT SHALL EITHER PARTY BE INCLUDING LOSS OF PROFITS, "
    b"including, without limitation, with respect to such laws of the State of New York, LIABLE TO"
    b" THE OTHER FOR ANY INDIRECT, Licensed Products and Services in the Territory. market, "
    b"promote, develop, manufacture, merger, consolidation, acquisition or sale of all naming as "
    b"an additional insured under the net revenue, price, payment of the total ninety (90) sixty "
    b"(60) within thirty (30) no more than once per calendar year, non-transferable, perpetual, "
    b"irrevocable, worldwide, normal business hours, upon reasonable advance notice, obligations "
    b"hereunder, in whole or in part, of directly or indirectly, of not less than $1,000,000 per "
    b"occurrence of the then-current Renewal Term; of this Agreement for any reason. of this "
    b"Agreement, during the Term, on behalf of Change of Control, one (1) year periods, or "
    b"delayed. This Agreement shall be governed or engage in any business that competes or "
    b"substantially all of its assets to otherwise transfer any of its rights or patents, "
    b"trademarks, copyrights, trade secrets, policies. independent certified public accountant to "
    b"inspect principles or any other jurisdiction. property rights shall maintain, provided, "
    b"however, that In the event that pursuant to Section as set forth in representations and "
    b"warranties, claims, royalty-free license, with the right to sublicense, Section Subject to "
    b"the terms and conditions software, technology, materials, information and other intellectual"
    b" solicit any employee or customer, SPECIAL, INCIDENTAL, PUNITIVE OR CONSEQUENTIAL DAMAGES, "
    b"SUCH LIABILITY. Notwithstanding anything to the contrary the Company and its Affiliates "
    b"shall have The initial term shall commence on the the minimum purchase requirements. the "
    b"other party prior to the end the right to The Parties acknowledge and to any third party "
    b"without the prior to the Intellectual Property Rights, to under this Agreement to use, "
    b"reproduce, distribute, twelve (12) months, unless earlier terminated, two (2) three (3) five"
    b" (5) years WHETHER IN CONTRACT, TORT OR OTHERWISE, which consent shall not be unreasonably "
    b"withheld with any other person or entity. without regard to its conflict of laws written "
    b"consent of the other Party,",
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
    codec, data = item[:1], item[1:]
    if codec == _RAW_CODEC:
        return data
    if codec != _ZSTD_CODEC:
        raise ValueError(f"an item has the unknown {codec=}")
    # Only this reader bounds its output, and only `decompressobj` reports where a frame ends.
    if len(_DECOMPRESSOR.stream_reader(data).read(MAX_INPUT_SIZE_BYTES + 1)) > MAX_INPUT_SIZE_BYTES:
        raise ValueError(f"an item exceeds {MAX_INPUT_SIZE_BYTES=}")
    decompressor = _DECOMPRESSOR.decompressobj()
    text = decompressor.decompress(data)
    if not decompressor.eof or decompressor.unused_data:
        raise ValueError("an item is not exactly one complete Zstandard frame")
    return text
