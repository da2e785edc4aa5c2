import subprocess
import sys


def test_deal_is_billed_once_and_right_beside_interactive_requests(tmp_path):
    arguments = (
        f"benchmarks.deal {tmp_path / 'deal'} --records 5000 --nodes 12 --dishonest 0 --paused 0 "
        "--churn 0 --probe-rate 30000 --probe-duration 2 --interactive-rate 600"
    )
    output = subprocess.check_output([sys.executable, "-m", *arguments.split()], text=True)
    assert "for 5,000 clauses" in output
    assert "recomputed: 5,000 of 5,000 are right" in output
