PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
PIP_INSTALL := $(BIN)/python -m pip install --disable-pip-version-check --constraint constraints.txt --editable
CORE_COUNT := $(shell $(PYTHON) -c "import os; print(len(os.sched_getaffinity(0)))")
# A test cluster uses up to three cores. The single-core tests run beside those workers, on the rest.
TEST_WORKERS ?= $(shell $(PYTHON) -c "print(max(1, $(CORE_COUNT) // 4))")
ifeq ($(TEST_WORKERS),1)
SINGLE_CORE_WORKERS := $(CORE_COUNT)
TEST_JOBS := 1
else
SINGLE_CORE_WORKERS := $(shell expr $(TEST_WORKERS) '*' 9 / 8)
TEST_JOBS := 2
endif
SINGLE_CORE_TESTS := $(addprefix tests/,accounting agent backends data dataplane experiments formats learning ledger models orchestrator scoring transport worker testing/simulator)
PYTEST := $(BIN)/pytest --dist loadgroup --no-loadscope-reorder $(PYTEST_ARGS)

.PHONY: install demo lint format test test-single-core test-clusters

install: $(VENV)/.installed
	@$(BIN)/python -c "from guildhall.ledger.etcd.supervisor import binary; print('etcd:', binary.find_etcd_binary(None))"

$(VENV)/.installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv $(VENV)
	$(PIP_INSTALL) .
	@touch $@

$(VENV)/.installed-dev: $(VENV)/.installed
	$(PIP_INSTALL) '.[dev,huggingface]'
	@touch $@

demo: install
	$(BIN)/guildhall demo

lint: $(VENV)/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

format: $(VENV)/.installed-dev
	$(BIN)/ruff check --fix .
	$(BIN)/ruff format .

test: install lint
# Under PYTHONDONTWRITEBYTECODE, each of the tests' processes would otherwise compile its modules.
	$(BIN)/python -m compileall -q src
	$(MAKE) --jobs $(TEST_JOBS) --keep-going test-single-core test-clusters
	@test -n "$$GUILDHALL_CHROMIUM" || command -v chromium >/dev/null || echo "The browser tests were skipped: install chromium."
	@command -v promtool >/dev/null || echo "The alert tests were skipped: install Prometheus's promtool."

test-single-core:
	$(PYTEST) --numprocesses $(SINGLE_CORE_WORKERS) $(SINGLE_CORE_TESTS)

test-clusters:
	$(PYTEST) --numprocesses $(TEST_WORKERS) $(addprefix --ignore=,$(SINGLE_CORE_TESTS))
