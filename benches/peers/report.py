"""Turns results.jsonl into results.md and time-to-accuracy.svg: report.py FOLDER"""

import json
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from learners import LEARNERS
from matplotlib.ticker import LogLocator, NullFormatter, PercentFormatter, StrMethodFormatter

OURS = "rotamax"
TITLES = {
    "wordnet": "WordNet: 85,000 rows, 2,404 classes",
    "catalogue": "Catalogue: 1,000,000 rows, 4,000 classes",
    "long-tail": "Long tail: 300,000 rows, 30,000 classes",
}
PREFACE = """Written by `benches/peers/report.py` from `results.jsonl`. Every run has 4 cores.
`benches/peers/README.md` says what is timed, and `journal/peers.md` what the figures mean.
The last column is the time of the quickest rotamax setting whose top-1 is at least as good."""
COLOURS = ["#d62728", "#0072b2", "#009e73", "#e69f00", "#cc79a7", "#56b4e9", "#555555"]
STYLES = dict(zip(LEARNERS, zip(COLOURS, "os^DvPX", strict=True), strict=True))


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
    if peer.learner == OURS or not peer.ended or not ours:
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


def figures(setting: Setting) -> list[str]:
    forms = {"top1": ".2%", "log_loss": ".3f", "seconds": ".1f", "peak_mib": ",.0f"}
    return [setting.show(key, form) for key, form in forms.items()]


def best_table(settings: list[Setting]) -> str:
    rows = []
    for learner in dict.fromkeys(s.learner for s in settings):
        own = [s for s in settings if s.learner == learner]
        if ended := [s for s in own if s.ended]:
            best = max(ended, key=lambda s: s["top1"])
            rows.append([learner, *figures(best), repeatable(own), verdict(best, settings)])
        else:
            failures = "; ".join(sorted({failure for s in own for failure in s.failures()}))
            rows.append([learner, *[""] * 5, f"no model to compare: {failures}"])
    header = (
        "Learner, Best top-1, Its log-loss, Seconds, Peak MiB, Repeatable, rotamax gets there in"
    )
    return table(header, rows)


def full_table(settings: list[Setting]) -> str:
    rows = []
    for s in settings:
        times = sorted(run["seconds"] for run in s.ended)
        spread = f"{times[0]:.1f} to {times[-1]:.1f} ({len(times)})" if len(times) > 1 else ""
        serving = [s.show("predict_seconds", ".1f"), s.show("model_mib", ",.0f")]
        last = "; ".join(filter(None, [verdict(s, settings), *s.failures()]))
        rows.append(
            [s.learner, f"`{s.options or '(defaults)'}`", *figures(s), spread, *serving, last]
        )
    header = "Learner, Options, Top-1, Log-loss, Seconds, Peak MiB, Range (runs), Predict s, "
    return table(header + "Model MiB, rotamax gets there in", rows)


def draw(axes, settings: list[Setting]) -> None:
    """A mark for every run, and a staircase for the best top-1 to be had in a given time."""
    for learner, (colour, marker) in STYLES.items():
        own = [s for s in settings if s.learner == learner and s.ended]
        if not own:
            continue
        runs = [run for s in own for run in s.ended]
        seconds, top1 = ([run[key] for run in runs] for key in ("seconds", "top1"))
        axes.scatter(seconds, top1, s=20, c=colour, marker=marker, label=learner, alpha=0.8, lw=0)
        best = [max(s["top1"] for s in own[: at + 1]) for at in range(len(own))]
        axes.step([s["seconds"] for s in own], best, where="post", color=colour, linewidth=1)
    axes.set_xscale("log")
    axes.xaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.xaxis.set(major_formatter=StrMethodFormatter("{x:g}"), minor_formatter=NullFormatter())
    axes.yaxis.set_major_formatter(PercentFormatter(1))
    axes.grid(alpha=0.25, which="both")
    axes.spines[["top", "right"]].set_visible(False)


def plot(by_dataset: dict[str, list[Setting]], path: Path) -> None:
    plt.rcParams.update({"font.size": 9, "xtick.labelsize": 8, "svg.hashsalt": OURS})
    size = (3.8 * len(by_dataset), 6)
    figure, grid = plt.subplots(
        2, len(by_dataset), figsize=size, sharex="col", squeeze=False, layout="constrained"
    )
    for (name, settings), (whole, close) in zip(by_dataset.items(), grid.T, strict=True):
        draw(whole, settings)
        draw(close, settings)
        top = max((s["top1"] for s in settings if s.ended), default=1)
        whole.set_title(TITLES[name])
        close.set(ylim=(top - 0.055, top + 0.005), xlabel="seconds to train, on 4 cores")
    grid[0, 0].set_ylabel("top-1, every run that ended")
    grid[1, 0].set_ylabel("top-1, the best few points")
    figure.legend(*grid[0, 0].get_legend_handles_labels(), loc="outside lower center", ncols=7)
    figure.savefig(path, metadata={"Date": None})


def write(folder: Path) -> None:
    results = read_results(folder)
    by_dataset = {name: settings for name in TITLES if (settings := settings_of(results, name))}
    if not by_dataset:
        return
    versions = {f"{run['learner']} {run['version']}" for run in results if run.get("version")}
    parts = ["# Against the peers", f"{PREFACE}\n\nVersions: {', '.join(sorted(versions))}."]
    for name, settings in by_dataset.items():
        parts += [f"## {TITLES[name]}", best_table(settings)]
    print("\n\n".join(parts[2:]))
    parts += ["![Time to accuracy](time-to-accuracy.svg)", "# Every setting"]
    for name, settings in by_dataset.items():
        parts += [f"## {TITLES[name]}", full_table(settings)]
    (folder / "results.md").write_text("\n\n".join(parts) + "\n")
    plot(by_dataset, folder / "time-to-accuracy.svg")


if __name__ == "__main__":
    write(Path(sys.argv[1]))
