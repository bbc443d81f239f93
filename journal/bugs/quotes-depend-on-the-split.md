# quotes-depend-on-the-split

**How it showed.** pandas' file of `label` and `text` had 2 classes, and 3 once it was split in two. The part without the header kept
the quotes of `"Monitors 27"""`.

**Found by:** a tester of the fixes.

**The cause.** Each file's first line decided whether its quotes were removed.

**The fix.** Each line decides for itself. It loses its quotes if they are just those that a CSV library must write, which other
text hardly ever has. Pieces no longer need a copy of the header. `serve` reads a line in the same way.

**The test.** `quoted_lines_mean_the_same_in_a_file_without_the_header`.

**The cost.** A file without a header gives another model than before if it has such a line. Needless quotes, as in `"Hello"`, stay
even under the header, as they did in commit e5a49b2c.

**A new bug.** If every field was quoted, a label kept its quotes only where its text needed none, and so became two classes. A
tester of this fix found that. Each field now decides for itself, which
`a_label_loses_its_quotes_whether_or_not_its_text_needs_any` shows.

**What was left.** See [fully-quoted-tsv-doubles-its-classes](fully-quoted-tsv-doubles-its-classes.md) and
[quoted-line-is-served-as-empty](quoted-line-is-served-as-empty.md).
