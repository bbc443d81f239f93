# Overwriting a compact file crashed Python

**How it showed.** Copying another model over a loaded compact file killed Python with SIGBUS, or changed its answers.

**Cause.** The file was mapped into memory, in Python and in every command but `serve`.

**Fix.** They all copy it into memory.

**Test.** `a_compact_file_may_be_overwritten_while_it_answers`, and `test_a_loaded_compact_file_may_be_overwritten` for
Python.

**Cost.** Processes that open the same file no longer share its pages, unless they are forked from one that has.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
