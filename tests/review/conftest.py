import pytest

from tests.review import documents


class ExtractionRecorder:
    """The omissions and guesses of the last file that `documents.extract_clauses` read."""

    def __init__(self, extract_content):
        self._extract_content = extract_content

    def extract_content(self, content, **options):
        self.content, self._is_pdf = self._extract_content(content, **options), b"%PDF" in content
        return self.content

    def find_guess_reasons(self, text):
        """Return the reasons that every clause with `text` has, in a PDF with an image."""
        clauses, reading, images, _ = self.content
        shown = {(image.page, index) for image in images for index in image.clause_indices}
        guesses = [
            guess
            for guess in reading.guesses
            if not self._is_pdf or (guess.page, guess.clause_index) in shown
        ]
        return set.intersection(
            *(
                {guess.reason for guess in guesses if guess.clause_index == index}
                for index, clause in enumerate(clauses)
                if text in clause
            )
        )

    def list_omissions(self):
        return [(item.reason, item.page, item.text) for item in self.content.reading.omissions]


@pytest.fixture
def recorder(monkeypatch):
    recorder = ExtractionRecorder(documents.extract_content)
    monkeypatch.setattr(documents, "extract_content", recorder.extract_content)
    return recorder
