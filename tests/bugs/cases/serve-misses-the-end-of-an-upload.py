"""A served model in a bucket is replaced as `aws s3 sync` does it: in order of name, so that the
weights arrive a few seconds after checksums.b3. The server rightly refuses the half-copied model,
but does not notice the rest, and answers from last week's model for five more minutes.

Right: it switches within seconds of the upload's end, as it does for a folder on a disk."""

import shutil
import time
from pathlib import Path

from bed import ask, bug, no_case, right, synth, until
from buckets_bed import Store, fingerprint_at
from models_bed import Server

store = Store()
old, new = (
    ask("train", synth(f"data-{name}", seed=seed), "--out", name, "--threads", 1)["fingerprint"]
    for seed, name in enumerate(["old", "new"])
)
shutil.copytree("old", "local")
store.put_folder("old", "quick")
store.put_folder("old", "slow")
local, quick, slow = map(Server, ["local", "s3://shop/quick", "s3://shop/slow"])
store.put_folder("new", "quick")
for path in sorted(filter(Path.is_file, Path("new").rglob("*"))):
    time.sleep(8 if "weights" in path.parts else 0)
    store.put(f"slow/{path.relative_to('new')}", path.read_bytes())
    shutil.copy(path, "local" / path.relative_to("new"))
if not until(lambda: local.fingerprint() == quick.fingerprint() == new, 10):
    no_case("a control failed: a slow copy to a disk, or a quick upload, was not noticed")
if fingerprint_at("s3://shop/slow") != new:
    no_case("the uploaded model cannot be opened")
if not until(lambda: slow.fingerprint() == new, 45):
    bug("45 s after the upload ended, the server still answers from the old model")
right("the server switched to the uploaded model")
