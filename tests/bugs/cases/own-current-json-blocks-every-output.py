"""A team keeps models/model-41, models/model-42..., and its own models/current.json, which says
which of them is served. On a disk, rotamax never writes or reads a file of that name.

Right: next week's `train --out models/model-42` works, as in 0.6.0."""

from pathlib import Path

from bed import attempt, bug, right, run, synth

rows = synth()
Path("models").mkdir()
run("train", rows, "--out", "models/model-40")
run("train", rows, "--out", "models/model-41")  # The control.
Path("models/current.json").write_text('{"serving": "model-41"}\n')
if (call := attempt("train", rows, "--out", "models/model-42")).status != 0:
    bug(f"`train` ended with {call.status}: {call.said}")
right("the model was written")
