# Every target creates what it needs: a virtual environment in .venv and, unless one is installed, etcd in .tools.

PYTHON ?= python3
# Twice the cores, because the cluster tests spend much of their time waiting.
TEST_PROCESSES ?= $(shell expr 2 \* $$(nproc))
BIN := .venv/bin
PIP := $(BIN)/python -m pip --disable-pip-version-check --quiet
RUNTIME := .venv/runtime.stamp
DEVELOPMENT := .venv/development.stamp

ifeq ($(DETNEWTON_ETCD)$(shell command -v etcd),)
ETCD := .tools/bin/etcd
export DETNEWTON_ETCD := $(CURDIR)/$(ETCD)
endif

# Without cached bytecode, every process of a local cluster spends seconds on imports.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: demo test faults acceptance lint setup lock

demo: $(RUNTIME) $(ETCD)
	$(BIN)/python scripts/demo.py

test: export PATH := $(CURDIR)/.tools/bin:$(PATH)
test: setup
	$(BIN)/python -m pytest --numprocesses $(TEST_PROCESSES) --maxprocesses 16 --dist worksteal $(PYTEST_OPTIONS)

faults: setup
	$(BIN)/python -m tests.faults.long_run $(FAULT_OPTIONS)

acceptance: setup
	$(BIN)/python -m acceptance $(ACCEPTANCE_OPTIONS)

lint: $(DEVELOPMENT)
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo

setup: $(DEVELOPMENT) $(ETCD)

lock:
	uv pip compile --quiet --universal --python-version 3.11 --no-header --extra export --group dev \
		--no-emit-package detnewton --output-file requirements.lock pyproject.toml

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("Python 3.11 or later is required: set PYTHON")'
	$(PYTHON) -m venv .venv

$(RUNTIME): pyproject.toml requirements.lock | $(BIN)/pip
	$(PIP) install --constraint requirements.lock --editable .
	$(BIN)/python -c 'from detnewton.numerics.native import load_kernels; load_kernels()'
	touch $@

$(DEVELOPMENT): $(RUNTIME)
	$(PIP) install --no-compile --no-deps --requirement requirements.lock
	$(BIN)/python -c 'from detnewton.numerics.native import load_kernels; load_kernels("ids")'
	touch $@

.tools/bin/etcd:
	scripts/unpack-debian-program.sh etcd-server etcd
