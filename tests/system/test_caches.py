from tests.support.waiting import wait_until
from tests.system.helpers import certify_clause, fetch_status, run_command


def test_operator_lists_caches_that_carry_tasks(start_cluster):
    cluster = start_cluster(
        30,
        gateway_count=1,
        signer_count=1,
        cache_count=10,
        dishonest_share=0.2,
        strategy="delay",
    )
    options = f"--operator {cluster.layout.operator_directory} --config {cluster.config_path}"

    def count_cached_tasks():
        certify_clause(cluster.config_path)
        counts = fetch_status(cluster.config_path).delivery_counts
        return counts["cached_tasks"] - counts["fallback_tasks"]

    wait_until(lambda: count_cached_tasks() > 200)

    urls = run_command(f"admin cache list {options}").split()
    assert len(urls) == 10
    run_command(f"admin cache add localhost:1 {options}", expected_error="must have the form")
    run_command(f"admin cache remove {' '.join(urls)} {options}")
    wait_until(lambda: fetch_status(cluster.config_path).usable_cache_count == 0)
    certify_clause(cluster.config_path)
    run_command(f"admin cache remove {urls[0]} {options}", expected_error="does not list")
    run_command(f"admin cache add {urls[0]}/ {urls[1]} {options}")
    assert run_command(f"admin cache list {options}").split() == urls[:2]
    task_count = count_cached_tasks()
    wait_until(lambda: count_cached_tasks() > task_count)
