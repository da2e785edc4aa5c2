"""The product's way of asking checkers, within a fixed committee that is redrawn if it fails."""

from itertools import islice

from experiments.alternatives.designs import replace_attribute
from venire.gateway.scheduling.batch import Batch
from venire.gateway.scheduling.check import SegmentCheck


class FixedCheck(SegmentCheck):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self._ranking = islice(self._ranking, self._rule.committee_size)

    def handle_timer(self):
        is_waiting = super().handle_timer()
        has_quorum = self._is_verifying or self.aggregate
        if self.listener and self.is_exhausted and not (is_waiting or has_quorum):
            self.listener.redraw_committee()
        return is_waiting


class RedrawnBatch(Batch):
    def redraw_committee(self):
        """The workers' claims are kept, and one new commit redraws all six committees."""
        self._execute_again()


def install_patches():
    replace_attribute("venire.gateway.scheduling.batch", "SegmentCheck", FixedCheck)
    replace_attribute("venire.gateway.scheduling.scheduler", "Batch", RedrawnBatch)
