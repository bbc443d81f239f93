# Raw text was refused if a class's only row came first

**How it showed.** The same rows trained in one order, and were refused for a header in another.

**Cause.** A label that was only on first lines, and rarer than all others, was a header whatever its text.

**Fix.** A text of more than four words is not taken for a column's name. A shorter one still has two meanings, since
`aisle<TAB>product title` may be either, and is refused with the `--format` that chooses.

**Tests.** `a_first_line_whose_label_stands_out_is_refused_as_a_header` in `crates/ingest/tests/readers/labels.rs`.

**Cost.** A header whose second name has five words or more is trained on, with the warning about a rare first label.

**Found by:** a tester.
