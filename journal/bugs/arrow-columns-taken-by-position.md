# Python took named number columns by position

**How it showed.** Reordered columns gave wrong labels and no error: after training on an Arrow table, in an estimator
that was given `feature_names`, in `validation` with `data_of`, and for keys that are indices, such as `[{"4": 3.0}]`. A
warm start from a model without names had the same fault.

**Cause.** Each of these places decided for itself whether a table had names, and fell back on the order of its columns.

**Fix.** `Table` says what its names are, and `matrix_of` in `python/rotamax/_numbers.py` maps every table's keys to the
model's features. A model without names does not record whether a frame's columns 1 to 6 were its features 0 to 5, so
new models keep such names. For the others, the indices that the model has learnt from decide, and a table that fits
both readings is refused.

The first version of the fix broke some valid work. A warm start took a frame's columns 0, 1, 2... by position although
its parent had those names in another order. The estimator made a sparse frame dense, accepted a frame that lacked a
column, and misread or refused the very frame that it had been fitted on. It now remembers that frame's columns, passes
on a frame that is in order, and uses its own width where the model has only the indices that it learnt from.

It also made one wrong answer. `train` on a frame with the columns 3, 2, 1, 0 and with `feature_names` names them by
position, and the model then read that same frame by index. A model does not record what its columns were called before,
so one with names refuses such a frame, as it did before the fix. Dictionaries are always read by index, so `train`
refuses `feature_names` for those whose keys are indices in another order.

**Test.** `python/tests/test_numbers.py`.

**Cost.** Models of Arrow tables, and of frames with names that are not strings, have new fingerprints. Only a job's
model has the names of its columns, so `submit(data_of=job, validation=table)` waits for that job's first epoch. A
model that 0.2.0 trained on a frame with integer names did not keep them. If those names could be its indices, it
refuses that frame, and if they are 0, 1, 2... in another order, it reads them as indices. Such a model needs
`frame.to_numpy()`.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
