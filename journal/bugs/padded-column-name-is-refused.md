# padded-column-name-is-refused

**How it showed.** A frame with a column ` title` could not be trained on: "there is no column ` title`".

**Cause.** Python hands a frame over as CSV. The reader dropped the spaces around each name, took any tab in the header for
the separator, and allowed the header only one line.

**Fix.** `table/header.rs` looks for a name as it is spelt, and only then without its spaces, so `a` and ` a` stay apart.
One field never serves both. A tab is not the separator if a wanted name has it. A header may have several lines if a
wanted name has a line break, but not otherwise, because a stray quote could then take rows into it. The break counts as a
space, so each piece of the file still starts with a header of one line.

**Tests.** `a_columns_name_may_have_spaces_tabs_and_line_breaks`, and its namesake in `python/tests/test_tables.py`.

**Cost.** Two wanted names that differ only in a line break for a space are refused. So is a file whose header has a tab
before a line break, or has a line break but is not called `.csv`. A frame or Parquet can have those.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
