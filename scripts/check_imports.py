"""Fails if modules that lie side by side, in any folder of a crate, import each other in a circle.

Cargo forbids circles between crates, but not between the modules of one crate. This script reads
the `crate::` and `super::` paths in each file, and follows re-exports. Comments and unit tests do
not count, and a module may use what its parent defines. With crate names as arguments, it prints
those crates' imports.
"""

import graphlib
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

CRATES = Path(__file__).resolve().parent.parent / "crates"

DEFINITION = re.compile(r"^pub(?:\(\w+\))? (?:const |async )*[a-z]+ (\w+)", re.MULTILINE)

# The names that lead from a crate's root to a module or an item, such as ("read", "table").
Names = tuple[str, ...]


def code_of(file: Path) -> str:
    """Returns the file's text without its comments and its unit tests."""
    text = re.split(r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{", file.read_text(), flags=re.M)[0]
    return re.sub(r"//.*", "", text)


def paths_in(text: str) -> Iterator[tuple[Names, str]]:
    """Yields each path of the tree that `text` starts with, and the name that it is given.

    For `a::{b, c as d}` those are `a::b` with `b`, and `a::c` with `d`.
    """
    prefixes: list[Names] = [()]
    path: Names = ()
    for match in re.finditer(r"\s*(?:(\w+|\*)(::)?(?: as (\w+))?|(\S))", text):
        name, goes_on, alias, mark = match.groups()
        if name:
            path += (name,)
            if goes_on:
                continue
            yield prefixes[-1] + path, alias or name
        elif mark == "{":
            prefixes.append(prefixes[-1] + path)
        elif mark == "}":
            prefixes.pop()
        path = ()
        if len(prefixes) == 1:
            return


class Crate:
    """A crate's modules, and where the names that each of them imports come from."""

    def __init__(self, source: Path) -> None:
        self.code: dict[Names, str] = {}
        for file in sorted(source.rglob("*.rs")):
            names = file.relative_to(source).with_suffix("").parts
            if names != ("main",) and not any(it.endswith("tests") for it in names):
                self.code[names[:-1] if names[-1] in ("lib", "mod") else names] = code_of(file)

        self.imported: dict[Names, Names] = {}
        for module, code in self.code.items():
            for tree in re.findall(r"^(?:pub\S* )?use ([^;]*);", code, re.MULTILINE):
                for path, name in paths_in(tree):
                    target = self.absolute(module, path)
                    defined = DEFINITION.findall(self.code.get(target[:-1], ""))
                    for each in defined if name == "*" else [name]:
                        self.imported[(*module, each)] = (
                            target[:-1] + (each,) if name == "*" else target
                        )

    @staticmethod
    def absolute(module: Names, path: Names) -> Names:
        """Returns the path from the crate's root of a path that is written in `module`."""
        for name in path:
            steps = {"crate": (), "super": module[:-1], "self": module}
            module = steps.get(name, (*module, name))
        return module

    def home(self, path: Names) -> Names:
        """Returns the module that defines the item with this path."""
        for length in range(1, len(path) + 1):
            if (prefix := path[:length]) not in self.code:
                target = self.imported.get(prefix)
                is_ours = target and target[: len(prefix)] != prefix
                return self.home(target + path[length:]) if target and is_ours else prefix[:-1]
        return path

    def imports(self) -> dict[str, set[str]]:
        """Maps each module to the modules beside it that it or its submodules use."""
        graph: dict[str, set[str]] = defaultdict(set)
        for module, code in self.code.items():
            for root in re.finditer(r"(?<![\w:])(?:crate|super)::", code):
                for path, _ in paths_in(code[root.start() :]):
                    used = self.home(self.absolute(module, path))
                    pairs = enumerate(zip(module, used, strict=False), start=1)
                    if depth := next((at for at, (a, b) in pairs if a != b), 0):
                        graph["::".join(module[:depth])].add("::".join(used[:depth]))
        return graph


def circles(graph: dict[str, set[str]]) -> Iterator[list[str]]:
    """Yields modules of which each imports the next, back to the first, until none are left."""
    while True:
        try:
            return graphlib.TopologicalSorter({it: sorted(graph[it]) for it in graph}).prepare()
        except graphlib.CycleError as error:
            circle = list(reversed(error.args[1]))
            graph[circle[0]].discard(circle[1])
            yield circle


def main() -> int:
    """Checks every crate, and returns the exit status."""
    failed = False
    for root in sorted(CRATES.glob("*/src/lib.rs")):
        crate, graph = root.parent.parent.name, Crate(root.parent).imports()
        if crate in sys.argv[1:]:
            for module, used in sorted(graph.items()):
                print(f"{crate}::{module} uses {', '.join(sorted(used))}")
        for circle in circles(graph):
            print(f"{crate}: modules import each other in a circle: {' -> '.join(circle)}")
            failed = True
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
