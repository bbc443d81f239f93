# audit-passes-forged-weights

**How it showed.** A folder whose manifest was changed to say format 1, with weights of the forger's choosing in that
format's files, passed `audit --blocks all` under the honest fingerprint.

**The cause.** A block of format 1 was checked only against `checksums.b3`, which a forger writes again. The audit compared
its result with the manifest's digest, and not with the block that predictions use.

**The fix.** A block of format 1 is checked against its digest whenever it is read. A manifest is refused if its format
cannot have its recipe or its `catalogue_digest`. The audit compares bytes with the block that the folder gives. It also
reads the blocks that it does not train again, and checks the manifest's figures, from which the objective is worked out.

**The tests.** `a_model_cannot_claim_an_earlier_format`, `weights_of_format_1_are_checked_against_the_fingerprint` and
`an_audit_of_one_block_checks_all_that_is_saved_against_the_fingerprint`, in `crates/local/tests/local/forgery.rs`.

**The cost.** An audit reads the weights once more. Reading a block of format 1 hashes all its weights, including zeros.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
