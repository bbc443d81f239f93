"""500,000 rows, of which 2% have a vector of 1,024 numbers, are admitted on six nodes of 192 MiB.
Three more jobs then use the same data. There is no fault.

Right: every admitted job ends as done, and no node runs out of memory."""

import gzip
import json
import random
import re
from pathlib import Path

from bed import Cluster, attempt, bug, no_case, right

SHARE = 0.02
draw = random.Random(1)
vectors = [
    [
        json.dumps([draw.randrange(9) + 5 * (i == c) for i in range(64)] * 16, separators=",:")
        for _ in range(5)
    ]
    for c in range(40)
]
Path("data").mkdir()
for part in range(8):
    with gzip.open(f"data/part-{part}.jsonl.gz", "wt", compresslevel=1) as out:
        for _ in range(62500):
            c = draw.randrange(40)
            vector = ',"v":' + draw.choice(vectors[c]) if draw.random() < SHARE else ""
            text = f"w{c * 3 + draw.randrange(9)} x{draw.randrange(5000)}"
            out.write(f'{{"label":"c{c}","text":"{text}"{vector}}}\n')

cluster = Cluster(6, memory="192MiB", threads=7)
sources = [["data", "--shared", "--text-column", "text", "--ngrams", 1, "--vector-column", "v"]] + [
    ["--data-of", 1]
] * 3
failures = []
for seed, source in enumerate(sources):
    call = attempt("submit", *source, "--epochs", 3, "--seed", seed, "--wait")
    if call.status in (2, 3, None):
        no_case(f"job {seed + 1} ended with {call.status}: {call.said}")
    failures += [call.said] * (call.status != 0)
short = [
    name
    for name in cluster.nodes
    if re.search("out of memory|allocation of .* failed|crashed this node", cluster.log(name))
]
if failures or short:
    bug(
        f"{len(failures)} of 4 admitted jobs failed with no fault, and {len(short)} nodes ran "
        f"out of memory: {failures[:1]}"
    )
right("all four jobs ended well")
