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

**What remains.** Each case of the [known issue, since closed,](../dialects.md) is a file that
RFC 4180 allows, and that a CSV library writes. Its tests write each file both ways, and check that the bytes are the same.
`⏎` is a line break.

| Case | The bytes | As rows with a stray quote | As one valid row |
|---|---|---|---|
| No other row has the label | `cups,"best cup⏎lids,a width of 12"` | A cup, and the only lid | A cup whose description has two lines |
| A few lines that read as prose | `yes,"Was it cheap?⏎no, I paid 12"` | The labels `yes` and `no`, with a space after the comma | A dialogue with the label `yes` |
| No number before the closing quote | `5,"great⏎1,000 thanks"` | A review of 5 stars and one of 1 | A review of 5 stars that ends "1,000 thanks" |
| One column | `"best cup⏎a lid of 12"` | Two texts | One text of two lines |

Whatever breaks RFC 4180 within such a value, such as a quote in the middle of a field or a wrong number of fields at its
end, is refused already. A bare inch mark elsewhere in the file was considered as evidence that its writer never quotes. It
is none, because a writer that quotes only for commas and line breaks leaves that too, and its files are read correctly
today. So any further rule would refuse valid files. The first attempt did: it refused every address, price list and track
of coordinates.

**Test.** `a_few_swallowed_rows_are_known_by_their_labels`.

**Cost.** A true value whose lines start with labels needs `--format multiline-csv`, which
[the model remembers](model-forgets-multiline-csv.md).

**Found by:** one of those who made or attacked the fixes of the listed bugs. Which one was not recorded.
