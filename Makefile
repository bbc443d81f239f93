# `make demo` and `make test` work from a fresh clone: each installs what it needs.

export PATH := $(CURDIR)/.venv/bin:$(PATH):$(HOME)/.cargo/bin:/usr/sbin:/sbin
# Or cargo would take make's few jobs for its own limit.
unexport MAKEFLAGS

# The Python module switches on features of libraries that most crates use. With it in every debug
# build, the tests, the wheel and the failpoints share one build of each crate.
FEATURES := --features rotamax-python/extension

# Suites run side by side only on a large machine, because those with clusters have time-outs.
CORES := $(shell nproc)
SUITES_AT_ONCE := $(shell [ $(CORES) -ge 16 ] && echo 5 || echo 1)
PYTHON_WORKERS := $(shell echo $$(($(CORES) / 5)))

# The names of the Rust test programs in the crates that match a pattern.
tests_of = $(basename $(notdir $(wildcard crates/$(1)/tests/*.rs) $(subst /main.rs,,$(wildcard crates/$(1)/tests/*/main.rs))))
COMMAND_TESTS := $(call tests_of,cli)
LIBRARY_TESTS := $(filter-out $(COMMAND_TESTS),$(call tests_of,*))
CARGO_TEST := cargo test --workspace $(FEATURES) --no-fail-fast

.PHONY: build demo dist test test-quick lint build-tests install-package soak build-tools tools check-promises
.PHONY: test-libraries test-commands test-python test-ray test-upgrades test-known-issues test-bugs test-promises test-faults test-kubernetes test-azure test-spark

build: build-tools
	cargo build --release

demo: build
	scripts/demo

# A stripped program and a manylinux wheel, for machines that have no compiler.
dist: build-tools
	scripts/build-dist

# No one build keeps many cores busy, so they run side by side. Packing the wheel replaces the debug
# program, so `build-tests` puts it back. The fault tests come last, with the machine to themselves.
# Incremental builds would only take gigabytes more of disk.
test: export CARGO_INCREMENTAL := 0
test:
	$(MAKE) --jobs=4 --output-sync build install-package lint
	$(MAKE) build-tests
	$(MAKE) $(SIDE_BY_SIDE) test-commands test-libraries test-python test-upgrades test-known-issues test-ray
	$(MAKE) $(SIDE_BY_SIDE) test-bugs
	$(MAKE) $(SIDE_BY_SIDE) test-faults test-promises

SIDE_BY_SIDE = --jobs=$(SUITES_AT_ONCE) --output-sync --keep-going $(addprefix --assume-old=,build build-tests install-package tools)

# For use while you work: every unit test, the readers, the stored formats, and the commands that need no cluster.
test-quick: tools .venv/ready
	$(CARGO_TEST) --lib $(addprefix --test ,readers model formats migration train scoring)
	$(CARGO_TEST) --test local -- same_bits

# Clippy has a folder of its own, or it would wait for the lock of the debug build.
lint: tools .venv/ready
	cargo fmt --all --check
	cargo clippy --workspace --all-targets $(FEATURES) --target-dir target/clippy -- -D warnings
	ruff format --check benches examples python scripts tests
	ruff check benches examples python scripts tests
	mypy
	python scripts/check_imports.py
	python scripts/check_docs.py

build-tests: tools
	cargo test --workspace $(FEATURES) --no-run

# The package is tested as pip installs it, but with the assertions left on.
install-package: build-tests .venv/ready
	MATURIN_PEP517_ARGS="--profile dev" .venv/bin/pip install --quiet .

# Some of these check their answers against numpy and scikit-learn, found through PATH. They keep
# every core busy, so they give way to the tests that have time-outs.
test-libraries: tools .venv/ready
	nice $(CARGO_TEST) --lib --bins $(addprefix --test ,$(LIBRARY_TESTS))
	nice $(CARGO_TEST) --doc

# The real command, on real local clusters.
test-commands: tools .venv/ready
	$(CARGO_TEST) $(addprefix --test ,$(COMMAND_TESTS))

test-python: install-package
	.venv/bin/python -m mypy.stubtest rotamax._native --mypy-config-file pyproject.toml
	.venv/bin/pytest --numprocesses $(PYTHON_WORKERS) --dist loadfile --ignore-glob '*/test_ray*.py'

# Ray looks for outside addresses, so it gets a network that has none.
test-ray: install-package
	unshare --net sh -c 'ip link set lo up && .venv/bin/pytest --numprocesses 2 --dist loadfile python/tests/test_ray*.py'

# What earlier releases stored must open whole. These tests mostly wait for their clusters.
test-upgrades: build install-package
	.venv/bin/pytest --numprocesses 12 --dist worksteal tests/upgrades

# Each open bug must still show (see docs/known-issues.md). The tests mostly wait, so several run at once.
test-known-issues: build install-package
	.venv/bin/pytest -rxfE --numprocesses 6 --dist worksteal tests/known_issues

# Scripts that reproduce single bugs, open or fixed. They too mostly wait.
test-bugs: build install-package
	.venv/bin/pytest -rxfE --numprocesses $$((($(CORES) + 1) / 2)) --maxschedchunk 1 tests/bugs

# Real processes under faults (tests/faults/README.md). Only the debug build has the failpoints.
test-faults: build build-tests .venv/ready
	cd tests && ../.venv/bin/python -m faults aimed

# Several users' work under faults, checked against tests/faults/PROMISES.md.
test-promises: build .venv/ready
	cd tests && ../.venv/bin/python -m faults promises short run-folder run-bucket \
		run-publish-folder run-publish-bucket

# The Job of deploy/kubernetes on real pods. It needs root and micromamba, and is not part of `make test`.
test-kubernetes: build .venv/ready
	tests/kubernetes/sandbox .scratch/kubernetes .venv/bin/pytest tests/kubernetes

# Azure's addresses on its emulator. It needs root and npm, and is not part of `make test`.
test-azure: build .venv/ready
	npm install --silent --prefix .scratch/azurite azurite@3.35.0
	PATH=$(CURDIR)/.scratch/azurite/node_modules/.bin:$$PATH PYTHONPATH=$(CURDIR)/tests/bugs/beds .venv/bin/python tests/bugs/azurite.py

# The manual's example on a real Spark. It needs root and Java 17, and is not part of `make test`.
test-spark: install-package
	.venv/bin/pip install --quiet --upgrade --target .scratch/spark pyspark
	PYTHONPATH=$(CURDIR)/.scratch/spark unshare --net sh -c 'ip link set lo up && .venv/bin/pytest python/tests/test_pipelines.py -k Spark'

SEED := 1
check-promises: build build-tests .venv/ready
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
