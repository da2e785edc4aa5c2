import pytest

from tests.review.documents import CLAUSES
from venire.review.language import is_foreign_language

TRANSLATIONS = {
    "german": "Der Lieferant haftet nicht für Schäden, die dadurch entstehen, dass der "
    "Käufer die Ware zu spät abholt.",
    "french": "Le fournisseur ne répond pas des dommages dus à un enlèvement "
    "tardif de la marchandise.",
    "dutch": "De leverancier is niet aansprakelijk voor schade of verlies "
    "door te late afhaling in het magazijn.",
    "spanish": "El proveedor no responde de los daños causados por la recogida "
    "tardía de la mercancía.",
    "chinese": "因买方未按时提取货物而造成的任何损失供应商概不负责。"
    "本合同适用中华人民共和国法律并自双方签字之日起生效。",
}


@pytest.mark.parametrize("language", TRANSLATIONS)
def test_other_language_is_detected_alone_and_beside_english(language):
    assert is_foreign_language([TRANSLATIONS[language]])
    assert is_foreign_language(
        [text for clause in CLAUSES for text in (clause, TRANSLATIONS[language])]
    )
    assert not is_foreign_language([*CLAUSES, TRANSLATIONS[language]])


@pytest.mark.parametrize("clauses", [CLAUSES, ["Fees apply."], ["Apples | 40 Cases | $5"] * 50, []])
def test_english_or_tabular_text_gives_no_warning(clauses):
    assert not is_foreign_language(clauses)


ENGLISH = "The Supplier shall not be liable for any damage that arises from late collection."
BILINGUAL_CLAUSES = [
    *(f"{text[:-1]} | {ENGLISH}" for text in TRANSLATIONS.values()),
    f"{TRANSLATIONS['chinese']}{ENGLISH}",
]


@pytest.mark.parametrize("clause", BILINGUAL_CLAUSES)
def test_translation_is_detected_in_the_clause_of_its_original(clause):
    assert is_foreign_language([clause] * 3)
