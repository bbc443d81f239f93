# `make demo` and `make test` work from a fresh clone: each installs what it needs.

export PATH := $(CURDIR)/.venv/bin:$(PATH):$(HOME)/.cargo/bin:/usr/sbin:/sbin

.PHONY: build demo test lint test-rust test-python test-faults soak tools
.NOTPARALLEL:

build: tools
	cargo build --release

demo: build
	scripts/demo

test: lint test-rust test-python test-faults

lint: tools .venv/ready
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --features rotamax-python/extension -- -D warnings
	ruff format --check python scripts tests/faults
	ruff check python scripts tests/faults
	mypy

# Some Rust tests check their answers against numpy and scikit-learn, found through PATH.
test-rust: tools .venv/ready
	cargo test --workspace

# The package is tested as pip installs it, but with the assertions left on.
test-python: tools .venv/ready
	MATURIN_PEP517_ARGS="--profile dev" .venv/bin/pip install --quiet .
	.venv/bin/python -m mypy.stubtest rotamax._native --mypy-config-file pyproject.toml
	.venv/bin/pytest

# Real processes under faults (docs/guarantees.md). The debug build is for the sabotages.
test-faults: build .venv/ready
	cargo build -p rotamax
	cd tests && ../.venv/bin/python -m faults aimed

soak: build .venv/ready
	cd tests && ../.venv/bin/python -m faults soak --faults 200

tools:
	@scripts/install-tools

.venv/ready: requirements-test.txt | tools
	python3 -m venv .venv
	.venv/bin/pip install --quiet --requirement requirements-test.txt
	@touch $@
