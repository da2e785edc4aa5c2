"""Entities that identify no party, and on which a clause's meaning depends."""

import re
from collections.abc import Sequence
from typing import Final

# As a short name, it states a party's role even if the full name contains it.
ROLE: Final = re.compile(
    r"(?:company|corporation|bank|trust|fund|partner(?:ship)?|party|parties|agent|advis[eo]r|parent"
    r"|distributor|supplier|manufacturer|customer|client|consultant|contractor|buyer|(?:re)?seller"
    r"|purchaser|vendor|provider|sponsor|owner|developer|shipper|carrier|issuer|investor|lender"
    r"|borrower|landlord|tenant|executive|employe[er]|member|manager|affiliate|operator|recipient"
    r"|(?:licens|franchis|less|assign|grant|guarant|trust|indemnit)(?:or|ee)|you|agreement|date"
    r"|service|product|insurance|license|marketing|technology|software|group|board|director)s?",
    re.IGNORECASE,
)
# The last word of the name of a law, a court, an authority or a contractual body.
_PUBLIC_HEAD: Final = re.compile(
    r"(?:act|code|law|rule|regulation|convention|directive|treaty|ordinance|statute|standard"
    r"|principle|practice|procedure|guideline|court|district|commission|administration|agency"
    r"|authority|department|committee|office|arbitration|majeure|time|dollar|index|agreement)s?"
)
_JURISDICTIONS: Final = """
alabama alaska arizona arkansas california carolina colorado columbia connecticut dakota delaware
florida georgia hampshire hawaii idaho illinois indiana iowa jersey kansas kentucky louisiana
maine maryland massachusetts mexico michigan minnesota mississippi missouri montana nebraska
nevada ohio oklahoma oregon pennsylvania rhode tennessee texas utah vermont virginia washington
wisconsin wyoming york australia austria belgium brazil britain canada china denmark england
finland france germany hong india ireland israel italy japan kong korea netherlands norway ontario
quebec scotland singapore spain sweden switzerland taiwan wales zealand
"""
JURISDICTIONS: Final = frozenset(_JURISDICTIONS.split())
# These are given names too, and no place's name continues them with another jurisdiction.
GIVEN_NAME_JURISDICTIONS: Final = frozenset(
    ("carolina", "dakota", "georgia", "india", "israel", "montana", "virginia")
)
_PUBLIC_WORDS: Final = """
united states state america kingdom people republic commonwealth union europe european nations new
north south west island islands us usa uk eu eea prc american english chinese canadian french german
japanese swiss federal act god internet section exhibit schedule article gdpr hipaa ccpa erisa fcpa
ucc usc cfr cisg uncitral incoterms gaap ifrs iso vat gst sec irs fda ema ftc fcc epa osha finra
nasd nasdaq nyse aaa icc jams lcia cpi libor gmp cgmp gcp glp nda ind bla oem ip it 2d 3d 3g 4g 5g
usd eur gbp rmb iban swift corporation inc llc ltd limited corp city dc am pm general counsel vp evp
esq witnesseth recitals no number insurance annex securities food drug world wide web edi xml sow
eula dob rs case national medicare medicaid mr mrs ms dr dfar dfars nist fips itar ofac rcw
"""
_PUBLIC_KEYS: Final = JURISDICTIONS.union(_PUBLIC_WORDS.split())
_PUBLIC_NAMES: Final = re.compile(
    "american arbitration association|international chamber|internal revenue service"
    "|(?:new york|london) stock exchange|wall street journal|federal reserve|directive|u.s.c|c.f.r"
    r"|\bnist sp\b"
)


def is_defined_party(keys: Sequence[str], term: Sequence[str]) -> bool:
    """Return whether an entity, such as "Hartwell Agency", has a party's role as its `term`."""
    return (
        len(term) == 1
        and ROLE.fullmatch(term[0]) is not None
        and not _PUBLIC_HEAD.fullmatch(term[0])
        and _PUBLIC_HEAD.fullmatch(keys[-1]) is not None
        and not all(is_public_term([key]) for key in keys)
    )


def is_public_term(keys: Sequence[str]) -> bool:
    """`keys` holds the case-folded words of an entity."""
    words = [key.replace(".", "") for key in keys if sum(map(str.isalpha, key)) > 1]
    words = [word for word in words if word not in ("of", "the", "and")]
    return (
        _PUBLIC_HEAD.fullmatch(keys[-1]) is not None
        or _PUBLIC_NAMES.search(" ".join(keys)) is not None
        or _PUBLIC_KEYS.issuperset(words)
        or all(map(ROLE.fullmatch, words))
    )
