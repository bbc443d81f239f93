# fingerprint-not-checked-against-labels

**How it showed.** With two labels swapped in `catalogue.bin` and the checksums written again, a folder gave the opposite
answers under the same fingerprint. Turning on `untyped_cells` in its options did so too, and also passed an audit.

**The cause.** Opening a folder compared only the catalogue's shape with the manifest. And the catalogue's digest holds the
groups of features, while queries are read by the options, which it does not hold.

**The fix.** Opening a folder checks the catalogue's digest, and that the options give the groups that the digest holds.
No model that has such a digest was trained with `untyped_cells`, so that is refused. No fingerprint changes. A cluster's
model is checked when it is opened too, and not only when it is exported.

**What cannot be checked.** The fingerprints of formats 1 and 2 cover only the weights, and must not change. A compact file
has other weights than its source, so it only quotes the source's fingerprint.

**The test.** `a_changed_catalogue_does_not_open`, in `crates/local/tests/local/forgery.rs`.

**The cost.** Opening a model hashes its catalogue twice, and not once.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
