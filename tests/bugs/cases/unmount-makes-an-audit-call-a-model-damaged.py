"""A model's volume goes away while `audit` reads it. A rename of its parent folder stands for that.

Right: status 4 says that the model differs, so an audit that has lost the whole folder, with the
manifest that it had read, ends with another status, and does not advise training again."""

import subprocess
import time

from bed import ROTAMAX, SCRATCH, bug, right, run, synth

rows, volume, away = synth(), SCRATCH / "volume", SCRATCH / "away"
volume.mkdir()
run("train", rows, "--out", volume / "model")
audit = ["audit", str(volume / "model"), str(rows), "--blocks", "all", "--threads", "1"]
start = time.monotonic()
run(*audit)  # The control.
seconds = time.monotonic() - start

for step in range(1, 40):
    process = subprocess.Popen(
        [ROTAMAX, *audit], text=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
    )
    time.sleep(seconds * step / 40)
    volume.rename(away)
    said = process.communicate(timeout=30)[1]
    away.rename(volume)
    if process.returncode == 4:
        run(*audit)
        bug(f"a sound model failed its audit: {said[-200:]}")
right("no audit blamed the model")
