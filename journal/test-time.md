# How long `make test` takes

From a fresh clone on 32 idle cores it took 1,173 s, and the aim is 900. Both runs below are from a
fresh clone on that machine while it was busy (load 25 to 135), with ten jobs for each cargo. So they
show where the time goes, and little about how long an idle machine takes. The first run's release
build was timed in a second clone, beside the rest.

| Seconds | In turn (e059f9a) | Side by side |
|---|---|---|
| The virtual environment | 155 | |
| Clippy, ruff and mypy | 168 | |
| Building the tests | 248 | |
| Building the wheel | 143 | |
| The release build | 348 | |
| The debug build for the sabotages | 29 | |
| **All of those** | **1,091** | **366** |
| Rust tests | 207 | 213 |
| Python tests | 398 | 206 |
| Fault tests | not run | 190 |
| **In all** | | **976** |

- **The builds ran one after another,** and each ends in a chain of a few large crates. Now the
  environment, the release build, the debug build and clippy run side by side. Clippy needs a target
  folder of its own for that.
- **The wheel rebuilt most of our crates.** `numpy` switches on a feature of `num-traits`, which is
  under `parquet` and `pulp`. Now every debug build asks for the Python module. The wheel still
  rebuilds the command, because `insta` adds features to the regex crates under `tracing-subscriber`.
- **One Python test took 164 s,** nearly all of it in scikit-learn's reference fit. On 1,500 rows that
  took 69 s with a BLAS thread on each core, and 1.4 s with one thread. An idle machine gains less.

We did not run the tests themselves side by side. Those with real clusters have time-outs, and would
then be testing the machine's load.

## On a bare Debian

A minimal Debian 12 in a chroot had only `git`, `make` and a copy of Rust 1.95, so `rustup`'s step in
`scripts/install-tools` went untried. The crates were those of 71787b5. One run each, on the same busy machine.

`make demo` took 237 s, at a load of about 100. It used to install all that the tests need, a browser included: 249
packages and 1.1 GB. Now it installs 73, and 343 MB.

`make test` then passed from a second fresh clone in **945 s**, which still misses the aim. Cargo had every core, and
the load was from 6 to 224. It used 131 minutes of processor time, so two cores would need over an hour.

| Packages and builds | Rust tests | Python tests | Fault tests |
|---|---|---|---|
| 280 s | 234 s | 185 s | 245 s |

On the same machine with nothing else running, and Debian's packages already there, a fresh clone of 8c7cf69 passed in **774 s**.

## Release 0.2.0

A fresh clone of 6b8c9a0 passed in **742 s** on the same 32 cores, with little else running and Debian's packages
already there. The clone then took 12 GB.

| Builds and lint | Rust tests | Python tests | Fault tests |
|---|---|---|---|
| 198 s | 162 s | 124 s | 258 s |

The weights are now sparse, and those of the old demo fell to 6 MiB, which fits any node. The demo now has a million
rows and 150,000 classes: 246 MiB of data and 169 MiB of weights, on nodes of 128 MiB. Nodes of 64 MiB will not do,
because putting 80,000 classes in order takes 59 MiB on one node. After the build it ran for 82 s, on a busy machine.

## Release 0.4.0

Release 0.3.0 took 27 minutes after its release build, most of it waiting, one suite after another. On 16 cores or more, the suites now run side by side,
and the fault tests after them. The libraries' tests run under `nice`, so that they give way to those with time-outs. The command's tests may have one cluster for
every three cores, and Python's have one worker for every five. No seed, workload or limit was changed for this.

A fresh clone of 867f49d7 passed in **826 s** on 32 cores, with the release build, and with Debian's packages already there. Another run of the fault tests shared its
first two minutes. It used 202 minutes of processor time. Two cores were not tried: they still run one suite at a time.

| Builds and lint | Rust, Python, upgrades and known issues | Faults and promises |
|---|---|---|
| 260 s | 278 s | 288 s |

The busier machine showed [a real bug](bugs/comparison-reads-a-stale-member.md) in one run of four.
