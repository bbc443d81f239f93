# One meaning for a cell that is compared

Features and labels have had a standard spelling for a long time. A split's value, a group, a segment, a branch and a previous
answer were read as ids, which stay as they were written, and each then had its own way of tidying them. Five bugs came of that.
All five now call `standard_value`.

## Which spelling

A category's spelling joins more values, such as `1.10` and `1.1`. A label's was chosen, because branches and previous answers are
labels, `--by label` must keep classes apart, and the split already used it.

## Which cells are missing

R writes `NA`, Polars `NaN` and PostgreSQL `\N` where Parquet has a null. But `NA` is also Namibia. So the caller says when a mark is a value:

| Use | A mark is a value | Why |
|---|---|---|
| Split, group | Never | Every format then agrees. Namibia's rows are only trained on, which leaks nothing. |
| Branch, previous answer | If the model has it | The model knows. |
| Segment | Unless it is `NaN` | A report should name Namibia, and a category column reads it so. |

## Numbers that CSV spells otherwise

A whole float above 2^53, or above 2^24 in 32 bits, has all its digits as a Parquet id, and only the significant ones in CSV. With decimal
commas, pandas writes the seller 101 as `101,0`. Both get the other format's spelling. No other number with a comma is changed, since
`1,250` and `1,2` have other meanings, and nobody splits by a fraction.

## Earlier models

A model records its `SplitRule`, and one of an earlier release is still judged on the rows that its release chose.

The first fix changed only the missing marks. The new test rows were then a subset of the earlier ones, and one flag was enough. The numbers
above move rows in both directions, so a warm start from an earlier model, and a comparison with one, read only the rows that both rules choose.

An earlier model does not record the format that it was trained on. So one that learnt a Parquet file is still judged on the `NaN`
rows of its CSV export. Giving it both rules would end that, but would change the figures of every earlier model that is judged on
its own CSV file.

## Cost

Two million short rows with sellers as floats were trained for one epoch, three times each. `--group-column` added 0.7 processor seconds from CSV and
1.2 from Parquet in 0.12.0. It adds 1.5 from either now, in a build with assertions, and added 2.6 from Parquet before whole floats were written as integers.
