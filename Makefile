PYTHON ?= python3
TEST_WORKERS ?= 2
BIN := .venv/bin
UV_VERSION := 0.14.1
# These need two cores to meet their request deadlines, so no other test runs beside them.
EXCLUSIVE_TESTS := tests/chaos/test_gateway_steps.py

.PHONY: install demo verifier test lock

install: .venv/installed

.venv/installed: pyproject.toml requirements.lock
	test -x $(BIN)/python || $(PYTHON) -m venv .venv
	test -x $(BIN)/uv || $(BIN)/python -m pip install --quiet uv==$(UV_VERSION)
	$(BIN)/uv pip install --quiet --python $(BIN)/python --compile-bytecode --require-hashes -r requirements.lock
	$(BIN)/uv pip install --quiet --python $(BIN)/python --no-deps --editable .
	$(BIN)/python -m compileall -q src
	touch $@

demo: install
	$(BIN)/venire demo

verifier: install
	$(BIN)/python web/build.py

test: install verifier
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(BIN)/pytest --numprocesses $(TEST_WORKERS) --dist loadfile --no-loadscope-reorder \
		$(addprefix --ignore=,$(EXCLUSIVE_TESTS))
	$(BIN)/pytest $(EXCLUSIVE_TESTS)

lock:
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --generate-hashes --no-header \
		--all-extras --group dev pyproject.toml --output-file requirements.lock
