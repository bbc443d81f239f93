# An empty part was refused for its indices

**How it showed.** Dense rows with an unread list `tag_indices` of another length were refused beside a part without rows.

**Cause.** With no rows, any two lists are equally long, so [the check of their names](even-sparse-rows-are-read-as-dense.md) applied.

**Fix.** A file must have rows for a list to pass for their indices.

**Test.** The case of this name in `tests/bugs`.

**Cost.** None.

**Found by:** a tester.
