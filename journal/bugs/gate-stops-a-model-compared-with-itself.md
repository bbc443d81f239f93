# The gate stopped a model that was compared with itself

**How it showed.** With 1,000 similar classes and four test rows of each, the gate said that labels might have moved.

**Cause.** A few classes seemed to have moved by chance, and rows that both models answered alike were credited to the old one.

**Fix.** Such rows no longer count. Small classes count as moved only if together they have a quarter as many rows as the old
model gets right.

**Test.** `tests/bugs/cases/gate-stops-a-model-compared-with-itself.py`.

**Cost.** A shift of under about a fifth of the small classes is missed.

**Found by:** a tester, in a fix that had not been released.
