# A misspelt key passed for a model of numbers

**How it showed.** Misspelt dictionaries were refused alone, but answered beside a sound one, 54% right.

**Cause.** The keys of all rows were checked together.

**Fix.** Each dictionary that lacks a feature and has an unknown key is refused. Training is unchanged, since its rows may have
unused keys and leave out others.

**Test.** The case of this name in `tests/bugs`.

**Cost.** One more pass over a batch that has an unknown key.

**Found by:** a tester.
