"""Real tasks in raw text, made from Debian's packages. `TASKS` lists them by name."""

import functools
import gettext
import re
import subprocess
import sys
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

import linux
import numpy as np
import wordnet

CITIES = Path("/usr/share/libtimezonemap/ui/cities15000.txt")
LOCALES = Path("/usr/share/locale")
MOST_TEST_ROWS = 50_000

# A label and a text.
Row = tuple[str | int, str]
# The training rows and the test rows.
Split = tuple[list[Row], list[Row]]


def split(rows: list[Row], most: int = sys.maxsize) -> Split:
    """Draws at most `most` training rows in a random order, and other rows for the test."""
    order = np.random.default_rng(0).permutation(len(rows))
    held_out = min(len(rows) // 10, MOST_TEST_ROWS)
    return [rows[i] for i in order[held_out:][:most]], [rows[i] for i in order[:held_out]]


def split_last_tenth(rows: list[Row]) -> Split:
    """The split that the published results on `wordnet` and `places` were measured with."""
    np.random.default_rng(0).shuffle(rows)
    cut = len(rows) * 9 // 10
    return rows[:cut], rows[cut:]


def distinct(rows: Iterable[Row], smallest_class: int = 5) -> list[Row]:
    """Keeps the first row with each text, then drops the classes that have too few rows."""
    labels = {}
    for label, text in rows:
        if text := " ".join(text.split()):
            labels.setdefault(text, label)
    sizes = Counter(labels.values())
    return [(label, text) for text, label in labels.items() if sizes[label] >= smallest_class]


def words(text: str) -> list[str]:
    return re.findall(r"[a-z][a-z0-9]*", text.lower())


def wordnet_entries() -> Split:
    return split_last_tenth([(label, entry.text) for label, entry in wordnet.labelled_entries()])


def wordnet_words() -> Split:
    return split(distinct((label, entry.words) for label, entry in wordnet.labelled_entries()))


def wordnet_topics() -> Split:
    return split(distinct((entry.topic, entry.gloss) for _, entry in wordnet.labelled_entries()))


def no_spaces() -> Split:
    entries = wordnet.labelled_entries()
    return split([(label, entry.text.replace(" ", "")) for label, entry in entries])


def city_names() -> Iterable[tuple[str, str, list[str]]]:
    """Each city's number, its country and its names. The data is GeoNames', under CC-BY 4.0."""
    for line in CITIES.read_text("utf-8").splitlines():
        city, name, plain_name, other_names, *others = line.split("\t")
        names = {each.strip().lower() for each in (name, plain_name, *other_names.split(","))}
        yield city, others[4], sorted(names - {""})


def places() -> Split:
    rows = [
        (int(city), name) for city, _, names in city_names() if len(names) >= 3 for name in names
    ]
    train, test = split_last_tenth(rows)
    known = {city for city, _ in train}
    return train, [row for row in test if row[0] in known]


def three_rows() -> Split:
    rows_by_city = defaultdict(list)
    for city, name in places()[0]:
        rows_by_city[city].append((str(city), name))
    cities = [rows for rows in rows_by_city.values() if len(rows) >= 4]
    return [row for rows in cities for row in rows[:3]], [rows[3] for rows in cities]


def countries() -> Split:
    return split(distinct((country, name) for _, country, names in city_names() for name in names))


@functools.cache
def debian_packages() -> list[dict[str, str]]:
    """The fields of every package in the lists that `apt-get update` last fetched."""
    listing = subprocess.run(["apt-cache", "dumpavail"], check=True, capture_output=True, text=True)
    paragraphs = listing.stdout.strip().split("\n\n")
    return [dict(re.findall(r"^(\w+): (.*)", each, re.MULTILINE)) for each in paragraphs]


def package_fields(label: str, text: str) -> Split:
    return split(distinct((each[label], each.get(text, "")) for each in debian_packages()))


def unicode_names() -> Split:
    named = ((point, unicodedata.name(chr(point), "")) for point in range(sys.maxunicode + 1))
    # These names are made from the code point, and so give the label away.
    made_up = re.compile(r"HANGUL SYLLABLE|-[0-9A-F]{3,5}$")
    rows = ((f"{point >> 5:x}", name) for point, name in named if not made_up.search(name))
    return split(distinct(rows))


def messages(language: str) -> Iterable[tuple[str, str, str]]:
    """The program, the English text and the translation of each message that is installed."""
    for path in sorted(LOCALES.glob(f"{language}/LC_MESSAGES/*.mo")):
        try:
            with path.open("rb") as file:
                catalogue = gettext.GNUTranslations(file)._catalog
        except (UnicodeDecodeError, IndexError) as error:
            print(f"leaving out {path}: {error}", file=sys.stderr)
            continue
        for english, translation in catalogue.items():
            # A key may start with a context and a control character. Plurals have other keys.
            if english and isinstance(english, str):
                yield path.stem, " ".join(english.rpartition("\x04")[2].split()), translation


def programs(language: str) -> Split:
    return split(distinct((program, text) for program, _, text in messages(language)))


def translations() -> Split:
    found = (each for each in messages("*") if not each[0].startswith("iso_"))
    rows = distinct(((english, text) for _, english, text in found if english.isprintable()), 12)
    return split(rows, 200_000)


def folder_of(path: str) -> str:
    return path.rpartition("/")[0]


def code_lines(label_of: Callable[[str], str]) -> list[Row]:
    """The distinct lines of C that have at least four words, labelled by the path of their file."""
    labels = {}
    for path, text in linux.files(".c").items():
        label = label_of(path)
        for line in text.splitlines():
            if len(found := words(line)) >= 4:
                labels.setdefault(" ".join(found), label)
    return [(label, line) for line, label in labels.items()]


def comments(length: int) -> Split:
    """Passages of `length` words from the comments of each C file, but for its licence."""
    rows = []
    for path, text in linux.files(".c").items():
        prose = words(" ".join(re.findall(r"/\*.*?\*/", text, re.DOTALL)[1:]))
        starts = range(0, len(prose) - length + 1, length)
        rows += [(folder_of(path), " ".join(prose[at : at + length])) for at in starts]
    return split(rows, 200_000)


def function_names() -> Split:
    definition = re.compile(r"^\w[\w ]+ \**(\w+)\(", re.MULTILINE)
    files = linux.files(".c").items()
    rows = ((folder_of(path), name) for path, text in files for name in definition.findall(text))
    return split(distinct(rows), 200_000)


def chinese_documents() -> Split:
    rows = []
    for path, text in linux.files(".rst", language="zh_CN").items():
        prose = "".join(re.findall(r"[\u4e00-\u9fff，。]", text))
        rows += [(path, prose[at : at + 80]) for at in range(0, len(prose) - 80, 80)]
    return split(distinct(rows))


TASKS: dict[str, Callable[[], Split]] = {
    "wordnet": wordnet_entries,
    "wordnet-words": wordnet_words,
    "wordnet-topics": wordnet_topics,
    "no-spaces": no_spaces,
    "places": places,
    "three-rows": three_rows,
    "countries": countries,
    "sections": lambda: package_fields("Section", "Description"),
    "maintainers": lambda: package_fields("Maintainer", "Description"),
    "package-names": lambda: package_fields("Section", "Package"),
    "unicode-names": unicode_names,
    "german": lambda: programs("de"),
    "chinese": lambda: programs("zh_CN"),
    "japanese": lambda: programs("ja"),
    "thai": lambda: programs("th"),
    "translations": translations,
    "short-rows": lambda: split(code_lines(folder_of), 2_000_000),
    "many-classes": lambda: split(code_lines(lambda path: path), 1_000_000),
    "function-names": function_names,
    "comments": lambda: comments(30),
    "long-rows": lambda: comments(120),
    "chinese-documents": chinese_documents,
}
