"""What `venire verify` prints about the models and committees behind verified answers."""

from collections import defaultdict

import click

from venire.protocol.certificate import Certificate, Reply
from venire.protocol.verifier import Verifier


class ModelSummary:
    def __init__(self, verifier: Verifier) -> None:
        self._verifier = verifier
        self._eligible_counts: dict[str, set[int]] = defaultdict(set)

    def add_reply(self, reply: Reply) -> None:
        if isinstance(certificate := reply.certificate, Certificate):
            evidence, verified = certificate.evidence, self._verifier.verify_evidence(certificate)
            name = f" ({verified.model_name})" if verified.model_name else ""
            description = (
                f"model {evidence.model_id.hex()}{name}: "
                f"segments per committee {evidence.get_span()}"
            )
            self._eligible_counts[description].add(verified.eligible_count)

    def print_lines(self) -> None:
        for description, counts in self._eligible_counts.items():
            sizes = " to ".join(f"{count:,}" for count in sorted({min(counts), max(counts)}))
            click.echo(f"{description}, eligible nodes {sizes}")
