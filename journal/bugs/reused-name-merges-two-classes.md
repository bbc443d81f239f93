# A reused name merged two classes

**How it showed.** After `Cups,Mugs` in one week and `Beakers,Cups` in the next, the model had no `Mugs`, and the gate passed it.

**Cause.** A later map that names a label in any way drops its earlier pair.

**Fix.** Rows labelled `Cups` could be of either class, so that is refused, for earlier maps and for a parent's. The pair
`Cups,Cups` says which is meant. Renaming a class back needs no such pair.

**Test.** `tests/bugs/cases/reused-name-merges-two-classes.py`.

**Cost.** A warm start that reused a name after its table was relabelled now needs that pair.

**Found by:** a tester.
