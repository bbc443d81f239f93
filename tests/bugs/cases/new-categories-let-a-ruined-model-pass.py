"""The case `new-categories-let-a-worse-model-pass` with fixed terms, where the damage costs
half of the old categories' right answers.

Right: `compare --fail-if-worse` ends with 5."""

import runpy
from pathlib import Path

import bed

run, TERMS = bed.run, ["--ngrams", 2, "--char-ngrams", "2-4"]
bed.run = lambda *words, **more: run(*words, *(TERMS if words[0] == "train" else []), **more)
runpy.run_path(str(Path(__file__).with_name("new-categories-let-a-worse-model-pass.py")))
