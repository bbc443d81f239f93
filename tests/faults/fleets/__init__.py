"""Checks what docs/run.md promises, on machines that all run the same `rotamax run`.

`fleet` has the machines, `places` the folder or bucket that they share, and `state` follows what
they write there. `faults` and `profiles` say what happens to them. `checks` reads the record, which
has these kinds besides those of ../record.py:

| kind      | what                                                                          |
|-----------|-------------------------------------------------------------------------------|
| `order`   | The run's `--nodes`, the model that was at `--out`, and that of `train`       |
| `command` | One `rotamax run`, from `t` to `end`, with its status and what it printed     |
| `pin`     | A file at the top of the state appeared, or changed                           |
| `look`    | What `evaluate` found at `--out`, between `t` and `end`                       |
| `left`    | Every file of the model at `--out`, and the state's keys, after the end       |
"""

from .checks import prepare, violations
from .mutations import uncaught_mutations
from .profiles import PROFILES, play

__all__ = ["PROFILES", "play", "prepare", "uncaught_mutations", "violations"]
