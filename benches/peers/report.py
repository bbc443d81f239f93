"""Turns results.jsonl into results.md and time-to-accuracy.svg: report.py FOLDER"""

import json
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from learners import LEARNERS
from matplotlib.ticker import (
    LogLocator,
    MultipleLocator,
    NullFormatter,
    PercentFormatter,
    StrMethodFormatter,
)

OURS = "rotamax"
TITLES = {
    "wordnet": "WordNet: 85,000 rows, 2,404 classes",
    "places": "Places: 170,000 rows, 15,800 classes",
    "catalogue": "Catalogue: 1,000,000 rows, 4,000 classes",
}
PREFACE = """This page lists every run of the comparison with other learners.
`benches/peers/report.py` writes it from `results.jsonl`.
[The rules](../../benches/peers/README.md) define the columns, and
[Benchmarks](../benchmarks.md#against-other-learners) discusses the results.

Each section is one series of runs, made on one machine. Compare times only within a series.
A figure is the median of the runs that finished. A table's last column gives the time of the
quickest rotamax setting in the same series whose top-1 accuracy is at least as good."""
COLOURS = "#d62728 #0072b2 #009e73 #e69f00 #cc79a7 #56b4e9 #555555 #8c564b #999933 #7f0000".split()
STYLES = dict(zip(LEARNERS, zip(COLOURS, "os^DvPX<>*", strict=True), strict=True))
# The chart leaves out the settings whose top-1 is more than this far below rotamax's best.
CHART_RANGE = 0.16


@dataclass
class Setting:
    """A learner with one set of options, and its runs. Figures are medians of those that ended."""

    learner: str
    options: str
    runs: list[dict]

    @property
    def ended(self) -> list[dict]:
        return [run for run in self.runs if run["outcome"] == "done"]

    def __getitem__(self, key: str) -> float | None:
        values = [run[key] for run in self.ended or self.runs if run.get(key) is not None]
        return median(values) if values else None

    def show(self, key: str, form: str) -> str:
        return "" if self[key] is None else format(self[key], form)

    def failures(self) -> list[str]:
        return sorted({run["outcome"] for run in self.runs} - {"done"})


def read_results(folder: Path) -> list[dict]:
    path = folder / "results.jsonl"
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def settings_of(results: list[dict], dataset: str) -> list[Setting]:
    runs = defaultdict(list)
    for run in results:
        if run["dataset"] == dataset:
            runs[run["learner"], run["options"]].append(run)
    settings = [Setting(*key, runs[key]) for key in runs]
    return sorted(settings, key=lambda s: (list(LEARNERS).index(s.learner), s["seconds"] or 0))


def repeatable(settings: list[Setting]) -> str:
    """Whether the same options and seed gave the same predictions and scores."""
    repeats = [{run["answers"] for run in s.ended} for s in settings if len(s.ended) > 1]
    return "" if not repeats else "yes" if all(len(seen) == 1 for seen in repeats) else "no"


def verdict(peer: Setting, settings: list[Setting]) -> str:
    """How soon rotamax reaches this peer's top-1."""
    ours = [s for s in settings if s.learner == OURS and s.ended]
    if peer.learner.startswith(OURS) or not peer.ended or not ours:
        return ""
    reaching = [s["seconds"] for s in ours if s["top1"] >= peer["top1"]]
    if not reaching:
        return f"**never**: {100 * (peer['top1'] - max(s['top1'] for s in ours)):.2f} points short"
    ratio = peer["seconds"] / min(reaching)
    words = f"{ratio:.1f}× sooner" if ratio >= 1 else f"**{1 / ratio:.1f}× later**"
    return f"{min(reaching):.1f} s, {words}"


def table(header: str, rows: list[list[str]]) -> str:
    names = header.split(", ")
    return "\n".join(f"| {' | '.join(row)} |" for row in [names, ["---"] * len(names), *rows])


def label_tree_table(by_dataset: dict[str, list[Setting]]) -> str:
    """How soon rotamax reaches the top-1 of napkinXC's best single tree."""
    rows = []
    for name, settings in by_dataset.items():
        ended = [s for s in settings if s.ended]
        trees = [s for s in ended if s.learner == "napkinXC" and "ensemble" not in s.options]
        if not trees:
            continue
        tree = max(trees, key=lambda s: s["top1"])
        reaching = [s for s in ended if s.learner == OURS and s["top1"] >= tree["top1"]]
        cells = [f"{tree['top1']:.1%} in {tree['seconds']:.1f} s"]
        for candidates in (reaching, [s for s in reaching if not s.options]):
            ours = min(candidates, key=lambda s: s["seconds"], default=None)
            cells.append(
                f"`{ours.options or '(defaults)'}`: {ours['top1']:.1%} in {ours['seconds']:.2f} s; "
                f"{tree['seconds'] / ours['seconds']:.1f}× sooner"
                if ours
                else "not reached"
            )
        rows.append([TITLES[name].partition(":")[0], *cells])
    return table("Data, One tuned napkinXC tree, rotamax at its quickest, With no options", rows)


def full_table(settings: list[Setting]) -> str:
    forms = {
        "top1": ".2%",
        "log_loss": ".3f",
        "seconds": ".2f",
        "cpu_seconds": ".1f",
        "model_mib": ",.1f",
        "peak_mib": ",.0f",
        "predict_seconds": ".1f",
    }
    rows = []
    for s in settings:
        times = sorted(run["seconds"] for run in s.ended)
        spread = f"{times[0]:.2f} to {times[-1]:.2f} ({len(times)})" if len(times) > 1 else ""
        figures = [s.show(key, form) for key, form in forms.items()]
        last = "; ".join(filter(None, [verdict(s, settings), *s.failures()]))
        options = f"`{s.options or '(defaults)'}`"
        rows.append([s.learner, options, *figures, spread, repeatable([s]), last])
    header = "Learner, Options, Top-1, Log-loss, Seconds, CPU seconds, Model MiB, Peak MiB, "
    return table(header + "Predict s, Range (runs), Repeatable, rotamax matches it in", rows)


def frontier(settings: list[Setting]) -> list[Setting]:
    """The settings that no quicker setting matches in top-1, from the quickest to the slowest."""
    best = []
    for s in sorted(settings, key=lambda s: s["seconds"]):
        if not best or s["top1"] > best[-1]["top1"]:
            best.append(s)
    return best


def draw(axes, settings: list[Setting]) -> None:
    """Draws a line through each learner's best settings, with a mark at each one's median."""
    ended = [s for s in settings if s.ended]
    lowest = max((s["top1"] for s in ended if s.learner == OURS), default=0) - CHART_RANGE
    for learner, (colour, marker) in STYLES.items():
        shown = frontier([s for s in ended if s.learner == learner and s["top1"] >= lowest])
        if shown:
            times, top1s = [s["seconds"] for s in shown], [s["top1"] for s in shown]
            axes.plot(times, top1s, color=colour, marker=marker, ms=5, lw=1.2, label=learner)
    for s in ended:
        if s.learner.startswith(OURS) and not s.options:
            offset = {"xytext": (0, 7), "textcoords": "offset points", "ha": "center"}
            axes.annotate(
                "no options", (s["seconds"], s["top1"]), color=STYLES[s.learner][0], **offset
            )
    axes.set_xscale("log")
    axes.margins(x=0.06, y=0.1)
    axes.xaxis.set_major_locator(LogLocator(subs=(1, 3)))
    axes.xaxis.set(major_formatter=StrMethodFormatter("{x:g}"), minor_formatter=NullFormatter())
    axes.yaxis.set(major_locator=MultipleLocator(0.05), major_formatter=PercentFormatter(1, 0))
    axes.grid(alpha=0.25)
    axes.spines[["top", "right"]].set_visible(False)


def plot(by_dataset: dict[str, list[Setting]], path: Path) -> None:
    plt.rcParams.update({"font.size": 9, "svg.hashsalt": OURS, "svg.fonttype": "none"})
    size = (4.8 * len(by_dataset), 4)
    figure, grid = plt.subplots(
        1, len(by_dataset), figsize=size, squeeze=False, layout="constrained"
    )
    legend = {}
    for (name, settings), axes in zip(by_dataset.items(), grid[0], strict=True):
        if any(s.ended for s in settings):
            draw(axes, settings)
        axes.set(title=TITLES[name], xlabel="seconds to train (logarithmic)")
        legend |= dict(zip(*reversed(axes.get_legend_handles_labels()), strict=True))
    grid[0, 0].set_ylabel("top-1 accuracy")
    figure.suptitle("Each mark is one setting, on 8 cores. Higher and further left is better.")
    figure.legend(legend.values(), legend, loc="outside lower center", ncols=len(LEARNERS))
    figure.savefig(path, metadata={"Date": None})


def write(folder: Path) -> None:
    """The chart is of the first series in the results."""
    results = read_results(folder)
    parts = [
        "# Every run against other learners",
        PREFACE,
        "![Time to accuracy](time-to-accuracy.svg)",
    ]
    for at, series in enumerate(dict.fromkeys(run["series"] for run in results)):
        runs = [run for run in results if run["series"] == series]
        by_dataset = {name: settings for name in TITLES if (settings := settings_of(runs, name))}
        versions = {f"{run['learner']} {run['version']}" for run in runs if run.get("version")}
        parts += [f"## {series}", f"Versions: {', '.join(sorted(versions))}."]
        if {OURS, "napkinXC"} <= {run["learner"] for run in runs}:
            parts.append(label_tree_table(by_dataset))
            print(parts[-1])
        for name, settings in by_dataset.items():
            parts += [f"### {TITLES[name]}", full_table(settings)]
        if at == 0:
            plot(by_dataset, folder / "time-to-accuracy.svg")
    (folder / "results.md").write_text("\n\n".join(parts) + "\n")


if __name__ == "__main__":
    write(Path(sys.argv[1]))
