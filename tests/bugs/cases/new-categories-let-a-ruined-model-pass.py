"""The case `new-categories-let-a-worse-model-pass` with fixed terms, where the damage costs
half of the old categories' right answers.

Right: `compare --fail-if-worse` ends with 5."""

import runpy
import sys
from pathlib import Path

case = Path(__file__).with_name("new-categories-let-a-worse-model-pass.py")
sys.argv[1:] = ["--ngrams", "2", "--char-ngrams", "2-4"]
runpy.run_path(str(case), run_name="__main__")
