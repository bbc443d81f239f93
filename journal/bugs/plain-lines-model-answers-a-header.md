# A model of plain lines answered a header

**How it showed.** `predict` gave four answers for a table of three rows under `uid<TAB>text`, and warned that no header
named the column `text`.

**Cause.** `has_header` knew few names, and could not tell `uid<TAB>text` from a row whose text is the word `text`.

**Fix.** It now has the model's labels, and still looks only at the first line, so that all pieces agree. A line that starts
with a label and a tab is a row, for a model of a table too. One that has `text` beside a name like `uid` or `source` is a
header. Any other short line with the field `text`, or that starts with such a name, is refused with the choice of
`--format csv` or `--format tsv`. `predict` also refuses a first line of single words that starts with an unknown label
without digits. The error for carriage returns inside a text now names `--format tsv` as well.

**Test.** `a_model_of_plain_lines_never_answers_a_header` and `a_first_row_whose_label_or_text_is_the_word_text_is_no_header`.

**Cost.** A query whose first line is the word `text`, or a new label and one word, needs `--format tsv`. A first line
with longer names, none of them the model's column, is still a line of text like any other.

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
