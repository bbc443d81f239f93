# Three kinds of row fared differently in Python

| How it showed | Cause | Fix |
|---|---|---|
| A model of one text answered each cell of Polars' `frame.row(0)`. | That row is a plain tuple. | A tuple with other values than texts is refused. One of texts alone is still a list of texts, as `zip` gives them. |
| `{}` was refused, though a file of JSON Lines answers it, and Spark writes a row of nulls so. | An object had to have one of the model's columns. | In Python and `serve`, only an unknown key makes an absent column suspect. |
| A row of NaN in a matrix of vectors was refused, where `serve` takes it for a missing vector in a tensor. | Only lists and masks were thought of. | It is missing. A list of NaN is still a bad row everywhere, because a list can be null. |

**Tests.** `test_a_row_of_polars_is_not_answered_cell_by_cell` and those beside it in `python/tests/test_interfaces.py`.
An older test demanded that `{}` be refused, and now asks that of `{"sku": 7}`.

**Cost.** None.

**Found by:** testers.
