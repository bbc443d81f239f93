# One meaning for a cell that is compared

Features and labels have had a standard spelling for a long time. A split's value, a group, a segment, a branch and a previous
answer were read as ids, which stay as they were written, and each then had its own way of tidying them. Five bugs came of that.
All five now call `standard_value`.

## Which spelling

A category's spelling joins more values, such as `1.10` and `1.1`. A label's was chosen, because branches and previous answers are
labels, `--by label` must keep classes apart, and the split already used it. With the category's, rows would have moved across
the splits of stored models in both directions.

## Which cells are missing

R writes `NA`, Polars `NaN` and PostgreSQL `\N` where Parquet has a null. But `NA` is also Namibia. So the caller says when a mark is a value:

| Use | A mark is a value | Why |
|---|---|---|
| Split, group | Never | Every format then agrees. Namibia's rows are only trained on, which leaks nothing. |
| Branch, previous answer | If the model has it | The model knows. |
| Segment | Unless it is `NaN` | A report should name Namibia, and a category column reads it so. |

## Earlier models

The new test rows are a subset of the earlier ones, so a warm start from an earlier model learns none of its own test rows. An earlier
model alone is still judged on all the rows that its release chose: its options lack `has_learnt_marks`. A comparison with a later
model reads only the rows that neither has learnt.

An earlier model does not record the format that it was trained on. So one that learnt a Parquet file is still judged on the `NaN`
rows of its CSV export. Using the new rule for all models would end that, but would change the figures of every earlier model
that is judged on its own CSV file.

## Left as it is

A whole float above 2^53, or above 2^24 in 32 bits, has all its digits in Parquet, and only the significant ones in CSV. Joining those
would move rows into stored models' test rows.
