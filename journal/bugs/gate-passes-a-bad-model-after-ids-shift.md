# The gate passed a bad model after ids had shifted

**How it showed.** A refitted encoder moved every label by one. The old model then scored under 1%, and a model whose top-1 had
fallen from 97% to 80% passed.

**Cause.** A missing rename was looked for only among the classes that the new model lacks.

**Fix.** A class also counts as renamed if it is nearly never right, and is the answer to most rows of another label. The new
model must be no worse under that reading too. Where classes have too few rows to show that, the gate cannot tell if the old model
is sure and no better than chance. Stopping whenever the old model is at chance was considered, but a useless model could then
never be replaced.

**Test.** `tests/bugs/cases/gate-passes-a-bad-model-after-ids-shift.py`.

**Cost.** A shift of only some small classes was not noticed [at first](gate-misses-a-shift-among-tiny-classes.md).

**Found by:** a tester.
