# What a model records of its columns' spreads

## The problem

A column that is tiny this week may be an ordinary one in a narrow week, which must keep its parent's scale. Or it may have been
tiny all along, and constant or hidden by sentinels in the parent's rows, and then it needs the child's. The parent's catalogue did
not say which, so a warm start [guessed from how many such columns there were](bugs/unscaled-tiny-columns-are-never-learnt.md).

## The choice

A model now records each dense column's spread, outside its fingerprint, and `audit` checks it. A warm start passes on the larger
of its parent's and its own, so one narrow week does not erase it.

- The spread is the median distance between the column's *distinct* values and their median. The root mean square, which ingest
  has already, would take a column with sentinels for an ordinary one.
- The count is in the catalogue already, and so is the centre of any column that was centred. Nothing reads the centre of another.
- Sparse columns have no record. A parent that saw enough of a tiny one has scaled it, and thousands of entries would enlarge
  every compact file.

A parent without records is judged as before, because to take the child's scale wrongly costs far more than to miss it.

## Exact rules of release 0.11.0

- A warm start keeps the parent's scale and limits for a column that lies within the parent's range. A column that has shrunk, but
  clearly still has its effect, is taken to be in new units. One that has grown or moved far, or has gone, is learnt afresh, and
  the intercepts make up for the parent's weights. `--exact` goes by the new rows alone, because it seeks their optimum.
- A parent from release 0.3.0 did not record that, so train once without it if a few such columns matter.
