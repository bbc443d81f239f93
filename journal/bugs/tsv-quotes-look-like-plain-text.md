# tsv-quotes-look-like-plain-text

**How it showed.** `predict` gave 4 answers for 3 rows of pandas' TSV file, because one quoted text had a line break.

**Found by:** a tester of the clients.

**The cause.** Each line of a file with tabs is a row. In a table of one column, or in raw text, no count of fields caught the second half.

**The fix.** A query is refused if a line leaves a quote open, and a later one properly closes it, with no tab in it or between them. In
raw text the first of those lines must have a label, and the format must have been guessed. Joining the lines would misread plain text
that has the same bytes, and a cluster cuts such a file at any line.

**The test.** `a_quoted_line_break_between_tabs_gets_no_extra_answer`.

**The cost.** Plain text that has those bytes is refused, with advice. Some answers may have been written before the refusal.

**What stays open.** Only a line without a tab among lines that have one, or the header of a table, is evidence. Without it,
`a<TAB>"red` and `b<TAB>of 12"` are two valid rows, and so are any two plain lines. The check sees one piece, so a cluster misses a value
that it has cut in two.

[fully-quoted-tsv-doubles-its-classes](fully-quoted-tsv-doubles-its-classes.md) has the same remainder. `1<TAB>"Hello"` is Arrow's row
with a numbered label, and also a plain row whose text has quotes. To remove them always would mend the first, and make the second differ
from the same row in CSV or Parquet.
