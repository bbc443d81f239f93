"""Fails if the top-level modules of a crate import each other in a circle.

Cargo forbids circles between crates, but not between the modules of one crate. This script reads
the `crate::` and `super::` paths in each module, and follows the re-exports of `lib.rs`. Comments
and unit tests do not count. With crate names as arguments, it prints those crates' imports.
"""

import graphlib
import re
import sys
from collections.abc import Iterator
from pathlib import Path

CRATES = Path(__file__).resolve().parent.parent / "crates"

DEFINITION = re.compile(r"^pub(?:\(crate\))? (?:const |async )*[a-z]+ (\w+)", re.MULTILINE)


def code_of(file: Path) -> str:
    """Returns the file's text without its comments and its unit tests."""
    text = re.split(r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{", file.read_text(), flags=re.M)[0]
    return "" if file.name == "tests.rs" else re.sub(r"//.*", "", text)


def first_segments(path: str) -> Iterator[str]:
    """Yields `a` for a text that starts with `a::b`, and `a` and `c` for `{a::{b}, c}`."""
    depth, at_start = 0, True
    for match in re.finditer(r"\w+|[{},]", path):
        token = match[0]
        depth += (token == "{") - (token == "}")
        if token in "{},":
            at_start = depth == 1 and token != "}"
        elif at_start:
            yield token
            at_start = False
        if depth == 0:
            return


def imports(source: Path) -> dict[str, set[str]]:
    """Maps each top-level module under `source` to the other modules that it uses."""
    files: dict[str, list[Path]] = {}
    for file in sorted(source.rglob("*.rs")):
        module = file.relative_to(source).parts[0].removesuffix(".rs")
        if module not in ("lib", "main"):
            files.setdefault(module, []).append(file)

    owners: dict[str, str] = {}
    for module, rest in re.findall(r"use (?:crate::)?(\w+)::([^;]*);", code_of(source / "lib.rs")):
        if module in files:
            names = re.findall(r"(\w+)\s*(?:[,}]|$)", rest)
            if rest == "*":
                names = [n for file in files[module] for n in DEFINITION.findall(code_of(file))]
            owners.update(dict.fromkeys(names, module))
    owners.update({module: module for module in files})

    graph: dict[str, set[str]] = {module: set() for module in files}
    for module, paths in files.items():
        for file in paths:
            depth = len(file.relative_to(source).parts) - (file.name == "mod.rs")
            code = code_of(file)
            for root in re.finditer(rf"(?<![\w:])(?:crate::|(?:super::){{{depth}}})", code):
                used = first_segments(code[root.end() :])
                graph[module].update(owners[name] for name in used if name in owners)
        graph[module].discard(module)
    return graph


def find_circle(graph: dict[str, set[str]]) -> list[str]:
    """Returns modules of which each imports the next, back to the first, or an empty list."""
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        return list(reversed(error.args[1]))
    return []


def main() -> int:
    """Checks every crate, and returns the exit status."""
    failed = False
    for root in sorted(CRATES.glob("*/src/lib.rs")):
        crate, graph = root.parent.parent.name, imports(root.parent)
        if crate in sys.argv[1:]:
            for module, used in graph.items():
                print(f"{crate}::{module} uses {', '.join(sorted(used)) or 'nothing'}")
        if circle := find_circle(graph):
            print(f"{crate}: modules import each other in a circle: {' -> '.join(circle)}")
            failed = True
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
