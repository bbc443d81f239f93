# Raw text was refused if a class's only row came first

**How it showed.** The same rows trained in one order, and were refused for a header in another. The simulator's seed
10712189, with `--data text`, showed the same.

**Cause.** A label that was only on first lines, and rarer than all others, was a header whatever the line had.

**Fix.** The line must also be able to name two columns. A text of more than four words cannot, nor can a number beside
several words. Any other line still has two meanings, since `aisle<TAB>product title` may be either, and is refused with the
`--format` that chooses.

**Tests.** `a_first_line_whose_label_stands_out_is_refused_as_a_header` in `crates/ingest/tests/readers/labels.rs`.

**Cost.** A header whose second name has five words or more may be trained on: see `long-header-becomes-a-class`.

**Found by:** a tester.
