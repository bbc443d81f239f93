# `make demo` and `make test` work from a fresh clone: each installs what it needs.

export PATH := $(CURDIR)/.venv/bin:$(PATH):$(HOME)/.cargo/bin:/usr/sbin:/sbin

.PHONY: build test lint test-rust tools
.NOTPARALLEL:

build: tools
	cargo build --release

test: lint test-rust

lint: tools
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- -D warnings

# Some Rust tests check their answers against numpy and scikit-learn, found through PATH.
test-rust: tools .venv/ready
	cargo test --workspace

tools:
	@scripts/install-tools

.venv/ready: requirements-test.txt | tools
	python3 -m venv .venv
	.venv/bin/pip install --quiet --requirement requirements-test.txt
	@touch $@
