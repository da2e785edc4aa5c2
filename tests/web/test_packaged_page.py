from tests.support.commands import invoke_command


def test_command_writes_the_page_of_the_current_sources(page_path, tmp_path):
    output_path = tmp_path / "public" / "verifier.html"
    assert invoke_command("verifier", "--output", output_path).exit_code == 0
    is_current = output_path.read_bytes() == page_path.read_bytes()
    assert is_current, "run `make verifier` and commit the page"
