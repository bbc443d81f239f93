# audit-passes-forged-labels

**How it showed.** With `labels.json`, `features.safetensors` or `words.json` reversed and the checksums written again,
`audit --blocks all` passed. Programs that read the model without rotamax then gave wrong answers from an audited model.

**The cause.** Those files repeat the catalogue, and nothing read them again after they were written.

**The fix.** The audit makes each of them again, with the code that wrote it, and compares the hashes. A file that is
missing, is not in the checksums, or should not be there fails too. So do names of a matrix's columns that are not the
data's.

**The test.** `an_audit_checks_the_files_that_other_programs_read`, in `crates/local/tests/local/forgery.rs`.

**The cost.** An audit reads and hashes those three files once more.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
