"""Fails if a document refers to something that does not exist.

Every Markdown file's relative links must lead to a file, and to a heading if they name one. Outside
the journal and the changelog, which describe the past, the paths between backticks must exist too.
In the documents for contributors, so must the names of types, functions and tests.
"""

import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
HISTORY = ("journal/", "CHANGELOG.md")
ABOUT_THE_CODE = (
    "ARCHITECTURE.md",
    "CONTRIBUTING.md",
    "tests/faults/README.md",
    "tests/faults/PROMISES.md",
)

# A path in the repository is recognised by how it starts or ends. Others, such as `objects/`, are
# made at run time.
REPOSITORY_PATH = re.compile(
    r"(benches|crates|deploy|docs|examples|journal|python|scripts|tests|\w+/(src|tests))/[\w./-]*"
    r"|[\w./-]+\.(rs|py|js|sh|yml)"
)
# `Type`, `Type::method`, or a `name_with_underscores`.
NAME_IN_CODE = re.compile(r"[A-Z][A-Za-z]\w*(::\w+)*|[a-z]\w+_\w+")


def repository_files() -> Iterator[str]:
    """Yields each file's path from the root, leaving out hidden folders and what builds make."""
    for folder, subfolders, names in os.walk(ROOT):
        subfolders[:] = [it for it in subfolders if it[0] not in "._" and it != "target"]
        yield from (Path(folder, name).relative_to(ROOT).as_posix() for name in names)


def prose(document: Path) -> str:
    """Returns a document's text without its fenced blocks of code."""
    return re.sub(r"^```.*?^```", "", document.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(document: Path) -> set[str]:
    """Returns the anchors that GitHub makes from a document's headings."""
    headings = re.findall(r"^#+ (.*)", prose(document), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings}


def broken_links(document: Path) -> Iterator[str]:
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose(document)):
        path, _, anchor = link.partition("#")
        target = document.parent / path if path else document
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield f"the link {link} leads nowhere"


def problems() -> Iterator[str]:
    files = sorted(repository_files())
    # A document may shorten a path from the left, as in `leader/src/lib.rs` or `lib.rs`.
    all_paths = "".join(f"/{file}/\n" for file in files)
    sources = (file for file in files if file.endswith((".rs", ".py", ".toml", "Makefile")))
    words = {word for file in sources for word in re.findall(r"\w+", (ROOT / file).read_text())}

    for file in (file for file in files if file.endswith(".md")):
        yield from (f"{file}: {problem}" for problem in broken_links(ROOT / file))
        if file.startswith(HISTORY):
            continue
        for code in sorted(set(re.findall(r"`([^`\n]+)`", prose(ROOT / file)))):
            if REPOSITORY_PATH.fullmatch(code):
                if f"/{code.rstrip('/')}/" not in all_paths:
                    yield f"{file}: there is no path {code}"
            elif file in ABOUT_THE_CODE and NAME_IN_CODE.fullmatch(code):
                if not words.issuperset(code.split("::")):
                    yield f"{file}: the code has nothing called {code}"

    index = (ROOT / "journal/README.md").read_text()
    for entry in sorted((ROOT / "journal").glob("*.md")):
        if entry.name != "README.md" and f"({entry.name})" not in index:
            yield f"journal/README.md: it has no line for {entry.name}"


if __name__ == "__main__":
    sys.exit("\n".join(problems()) or None)
