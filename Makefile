# `make demo` and `make test` work from a fresh clone: each installs what it needs.

export PATH := $(CURDIR)/.venv/bin:$(PATH):$(HOME)/.cargo/bin:/usr/sbin:/sbin
# Or cargo would take make's few jobs for its own limit.
unexport MAKEFLAGS

# The Python module switches on features of libraries that most crates use. With it in every debug
# build, the tests, the wheel and the failpoints share one build of each crate.
FEATURES := --features rotamax-python/extension

.PHONY: build demo dist test lint build-tests install-package test-rust test-python test-faults soak build-tools tools
.PHONY: build-failpoints test-promises test-known-issues check-promises

build: build-tools
	cargo build --release

demo: build
	scripts/demo

# A stripped program and a manylinux wheel, for machines that have no compiler.
dist: build-tools
	scripts/build-dist

# No one build keeps many cores busy, so they run side by side. The tests then run one after
# another, since those with clusters have time-outs and must have the machine to themselves.
test:
	$(MAKE) --jobs=4 --output-sync build install-package lint
	$(MAKE) --assume-old=install-package test-rust test-python test-known-issues test-promises test-faults

# Clippy has a folder of its own, or it would wait for the lock of the debug build.
lint: tools .venv/ready
	cargo fmt --all --check
	cargo clippy --workspace --all-targets $(FEATURES) --target-dir target/clippy -- -D warnings
	ruff format --check python scripts tests
	ruff check python scripts tests
	mypy
	python scripts/check_imports.py
	python scripts/check_docs.py

build-tests: tools
	cargo test --workspace $(FEATURES) --no-run

# The package is tested as pip installs it, but with the assertions left on.
install-package: build-tests .venv/ready
	MATURIN_PEP517_ARGS="--profile dev" .venv/bin/pip install --quiet .

# Some Rust tests check their answers against numpy and scikit-learn, found through PATH.
test-rust: tools .venv/ready
	cargo test --workspace $(FEATURES)

test-python: install-package
	.venv/bin/python -m mypy.stubtest rotamax._native --mypy-config-file pyproject.toml
	.venv/bin/pytest

# Each open bug must still show (docs/known-issues.md). The tests mostly wait, so several run at once.
test-known-issues: build install-package
	.venv/bin/pytest -rxfE --numprocesses 6 --dist worksteal tests/known_issues

# Only a debug build has the failpoints.
build-failpoints: build
	cargo build --package rotamax --package rotamax-python --bin rotamax $(FEATURES)

# Real processes under faults (docs/guarantees.md).
test-faults: build-failpoints .venv/ready
	cd tests && ../.venv/bin/python -m faults aimed

# Several users' work under faults, checked against docs/promises.md.
test-promises: build .venv/ready
	cd tests && ../.venv/bin/python -m faults promises short

SEED := 1
check-promises: build-failpoints .venv/ready
	cd tests && ../.venv/bin/python -m faults promises --seed $(SEED) $(PROFILES)

soak: build .venv/ready
	cd tests && ../.venv/bin/python -m faults soak --faults 200
	cd tests && ../.venv/bin/python -m faults soak --faults 60 --recipe exact
	cd tests && ../.venv/bin/python -m faults soak --faults 60 --replicated
	cd tests && ../.venv/bin/python -m faults soak --faults 120 --text
	cd tests && ../.venv/bin/python -m faults aimed faults_before_the_first_lap faults_on_tight_disks

build-tools:
	@scripts/install-tools

tools: build-tools
	@scripts/install-tools --test

.venv/ready: requirements-test.txt | tools
	python3 -m venv .venv
	.venv/bin/pip install --quiet --requirement requirements-test.txt
	@touch $@
