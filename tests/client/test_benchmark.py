from click.testing import CliRunner

from benchmarks.client import main


def test_benchmark_verifies_every_answer(shared_cluster):
    arguments = [str(shared_cluster.config_path), "--rate", "1800", "--duration", "1"]
    verified_count, _, request_count, *_ = CliRunner().invoke(main, arguments).output.split()
    assert int(verified_count) == int(request_count) > 0
