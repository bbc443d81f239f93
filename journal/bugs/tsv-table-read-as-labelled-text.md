# A TSV table was read as labelled lines

**How it showed.** The headers of two parts became a class, and `predict` answered a header, so that every answer was
one line late.

**Cause.** A file with tabs was a table only if an option named a column.

**Fix.** A header with `label` and `text` makes a table of any file. For a query, `has_header` now judges files with
tabs too. In training, a first line of three or more names with a usual one among them is refused, and so is one line of
names that starts several files and whose label no other row has. `--format tsv` still insists on lines.

**A failed attempt.** At first any line of names with `text` among them was a query's header. That dropped a first row
whose label or text was that word. For a model of plain lines, a second name must now look like a column's. A
model of a table refuses such a line, because `uid<TAB>text` could be either, and asks for `--format`.

**Test.** `a_first_row_whose_label_or_text_is_the_word_text_is_no_header`,
`a_header_that_names_the_default_columns_makes_a_table_of_any_file` and
`the_headers_of_several_files_do_not_become_a_class`.

**Cost.** A single file with a header of unusual names still gets only a warning, because it cannot be told from a row.

**More tests.** `a_model_of_a_table_refuses_a_first_line_that_may_be_a_header_or_a_row_with_a_new_label`.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
