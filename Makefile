PYTHON ?= python3
CORE_COUNT := $(shell nproc)
# Each worker also runs a cluster.
TEST_WORKERS ?= $(shell echo $$(( $(CORE_COUNT) / 4 + 2 )))
CHAOS_WORKERS ?= $(shell echo $$(( ($(CORE_COUNT) + 7) / 8 )))
BIN := .venv/bin
UV_VERSION := 0.14.1

.PHONY: install demo verifier test chaos lock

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
	$(BIN)/venire verifier --output dist/verifier.html

test: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(BIN)/pytest --numprocesses $(TEST_WORKERS) --dist loadfile --no-loadscope-reorder --durations 10

# A scenario needs the CPU to meet its requests' deadlines, so it has 8 to 16 cores to itself.
chaos: install
	$(BIN)/pytest --numprocesses $(CHAOS_WORKERS) --dist worksteal tests/faults --ignore tests/faults/test_scenarios.py --durations 10
	$(BIN)/pytest tests/faults/test_scenarios.py

lock:
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --generate-hashes --no-header \
		--all-extras --group dev pyproject.toml --output-file requirements.lock
