"""A partitioned Delta table, with its folders named as deltalake 1.0.2 names them."""

import json
from pathlib import Path


def json_lines(path, objects):
    Path(path).write_text("".join(json.dumps(it) + "\n" for it in objects))
    return path
