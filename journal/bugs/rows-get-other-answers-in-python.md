# Four kinds of row fared differently in Python

| How it showed | Cause | Fix |
|---|---|---|
| `rotamax.train` learnt from `{"titel": ...}` as if the title were missing, and the model then refused that row. | Only queries had their keys checked. | A key is refused if it is spelt nearly like a column, and no row has both. The queries' rule would refuse every row with an id and a gap. |
| A model of one text answered each cell of Polars' `frame.row(0)`. | That row is a plain tuple. | A tuple with other values than texts is refused. One of texts alone is still a list of texts, as `zip` gives them. |
| `{}` was refused, though a file of JSON Lines answers it, and Spark writes a row of nulls so. | An object had to have one of the model's columns. | In Python and `serve`, only an unknown key makes an absent column suspect. |
| A row of NaN in a matrix of vectors was refused, where `serve` takes it for a missing vector in a tensor. | Only lists and masks were thought of. | It is missing. A list of NaN is still a bad row everywhere, because a list can be null. |

**Tests.** `test_training_refuses_a_misspelt_key_but_not_one_that_is_unused` and the three beside it in `python/tests/test_interfaces.py`.
An older test demanded that `{}` be refused, and now asks that of `{"sku": 7}`.

**Cost.** One more pass over training dictionaries.

**Found by:** testers.
