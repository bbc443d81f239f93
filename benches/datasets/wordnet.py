"""Reads WordNet, from Debian's `wordnet-base`, and gives each entry a class."""

from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

SMALLEST_CLASS = 15
DEEPEST = 50  # the verb hierarchy has a cycle


class Entry(NamedTuple):
    """One noun or verb: its synonyms, its definition, its broad topic and what it is a kind of."""

    words: str
    gloss: str
    topic: str
    parent: str | None
    # The symbol of each of its links to other entries, such as `@` for the one to its parent.
    links: list[str]

    @property
    def text(self) -> str:
        return f"{self.words}: {self.gloss}"


def read_entries() -> dict[str, Entry]:
    """Every entry, by a name such as `noun-00001740`."""
    entries = {}
    for kind in ("noun", "verb"):
        for line in Path(f"/usr/share/wordnet/data.{kind}").read_text().splitlines():
            if line.startswith(" "):
                continue
            head, gloss = line.split("|", 1)
            fields = head.split()
            words_end = 4 + 2 * int(fields[3], 16)
            words = ", ".join(fields[4:words_end:2]).replace("_", " ")
            links = fields[words_end + 1 :][: 4 * int(fields[words_end])]
            parents = [
                to for link, to in zip(links[::4], links[1::4], strict=True) if link in ("@", "@i")
            ]
            parent = f"{kind}-{parents[0]}" if parents else None
            entry = Entry(words, gloss.strip(), fields[1], parent, links[::4])
            entries[f"{kind}-{fields[0]}"] = entry
    return entries


def label_entries(entries: dict[str, Entry]) -> dict[str, str]:
    """Labels each entry with its nearest ancestor that gathers enough entries."""

    def depth(name: str) -> int:
        steps = 0
        while entries[name].parent and steps < DEEPEST:
            name, steps = entries[name].parent, steps + 1
        return steps

    gathered = defaultdict(list)
    for name, entry in entries.items():
        gathered[entry.parent].append(name)
    labels = {}
    for name in sorted(entries, key=depth, reverse=True):
        if len(gathered[name]) >= SMALLEST_CLASS:
            labels.update(dict.fromkeys(gathered[name], name))
        else:
            gathered[entries[name].parent] += gathered[name]
    return labels


def labelled_entries() -> list[tuple[str, Entry]]:
    """Each entry that has a class, after that class's name."""
    entries = read_entries()
    return [(label, entries[name]) for name, label in sorted(label_entries(entries).items())]
