# A stray quote swallowed a few rows, or rows of other classes

**How it showed.** Five rows between a stray quote and an inch mark were lost, and so were 50 with another label.

**Cause.** The [first fix](stray-quote-swallows-rows.md) knew only the record's own label. It needed eight lines with it,
because a refusal left a valid file with no way to be read.

**Fix.** A record whose further lines mostly have a field for each column now carries the labels that they would have. A
query looks those up in the model. In training the summary keeps the 32 most suspect records, in an order that does not
depend on the cuts, and looks them up in the whole data set. If most are labels, the file is refused. `stray_quote.rs` also
knows the rows of a class that is swallowed whole, and those of a table without labels. `--format multiline-csv` insists
that the lines are one value. `--format csv` does not, because scripts pass it for other reasons.
The first version refused a review that ended in the line `1,299`, and short values whose other quotes showed a real writer.

**What remains.** These two lines are two rows, of which the first has a stray quote:

    cups,"best cup
    lids,a width of 12"

They are also just what a CSV library writes for one row of the class `cups`, whose text has a line break before `lids`.
If no other row has the label `lids`, nothing in the file favours the first reading. Refusing it would refuse every
address, price list and track of coordinates, as the first attempt did. So that case stays a
[known issue](../../docs/known-issues.md#stray-quote-swallows-a-few-rows).

**Test.** `a_few_swallowed_rows_are_known_by_their_labels`.

**Cost.** A true value whose lines start with labels needs `--format multiline-csv`, which
[the model remembers](model-forgets-multiline-csv.md).
