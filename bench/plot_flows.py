"""Prints the table of journal/speed-runs.md and draws journal/flows.png, from flows_measured.txt.

That file holds the output of flows_at_once.py, each run after a line `version NAME`. The newer version comes first.
"""
import math
import statistics
from collections import defaultdict
from pathlib import Path

import matplotlib

matplotlib.use("Agg")
from matplotlib import pyplot, ticker  # noqa: E402

HERE = Path(__file__).resolve().parent
STEPS = {"From an empty cache": 1.5, "After an edit": 1.25}  # with their bars
UNFINISHED = 60  # where on the axis those are drawn


def read():
    """The ratios of each run, by version, flow and step. What did not finish is infinitely slow."""
    ratios = defaultdict(lambda: defaultdict(lambda: ([], [])))
    for line in (HERE / "flows_measured.txt").read_text().splitlines():
        if line.startswith("version "):
            flows = ratios[line.split()[1]]
        elif line and not line.startswith("#"):
            flow, *cells = line.split()
            for runs, cell in zip(flows[flow], cells):
                share, _, local = cell.partition("/")
                runs.append(float(share) / float(local) if local else math.inf)
    return ratios


def cell(runs):
    middle, worst = (f"{ratio:.2f}" if ratio < math.inf else "unfinished" for ratio in (statistics.median(runs), max(runs)))
    return middle if len(runs) == 1 or middle == "unfinished" else f"{middle} ({worst})"


def print_table(ratios, order):
    columns = [(step, version) for step in range(2) for version in ratios]
    rows = [["Flow", *(f"{list(STEPS)[step]}, {version}" for step, version in columns)], ["---"] * 5]
    rows += [[flow, *(cell(ratios[version][flow][step]) for step, version in columns)] for flow in order]
    medians = [statistics.median(statistics.median(runs[step]) for runs in ratios[version].values()) for step, version in columns]
    for row in *rows, ["**The median flow**", *(f"**{median:.2f}**" for median in medians)]:
        print("|", " | ".join(row), "|")


def draw(ratios, order):
    figure, panels = pyplot.subplots(1, 2, figsize=(10, 7.5), dpi=110, layout="constrained", sharey=True)
    for step, (axes, (title, bar)) in enumerate(zip(panels, STEPS.items())):
        for (version, flows), colour, shift in zip(ratios.items(), ["#1f6fb2", "#b5482a"], [-0.15, 0.15]):
            places = [place + shift for place in range(len(order))]
            middle, worst = ([min(pick(flows[flow][step]), UNFINISHED) for flow in order] for pick in (statistics.median, max))
            axes.hlines(places, middle, worst, color=colour, linewidth=1)
            axes.plot(middle, places, "o", color=colour, markersize=5, label=f"{version}: the median, with a line to the worst")
        axes.axvline(1, color="grey", linestyle=":", label="local disk")
        axes.axvline(bar, color="green", linestyle="--", linewidth=1, label="the bar for the median flow")
        axes.set(title=title, xlabel="Time over local disk's", xscale="log", ylim=(len(order) - 0.4, -0.6))
        axes.set_xticks([0.5, 1, 2, 5, 10, 20, UNFINISHED], ["0.5", "1", "2", "5", "10", "20", "unfinished"])
        axes.xaxis.set_minor_locator(ticker.NullLocator())
        axes.set_yticks(range(len(order)), order)
        axes.grid(axis="y", alpha=0.2)
        axes.spines[["top", "right"]].set_visible(False)
    figure.get_layout_engine().set(rect=(0, 0.07, 1, 0.93))
    figure.legend(*panels[0].get_legend_handles_labels(), frameon=False, loc="lower center", ncol=2)
    figure.savefig(HERE.parent / "journal/flows.png")


if __name__ == "__main__":
    measured = read()
    newer = next(iter(measured.values()))
    by_speed = sorted(newer, key=lambda flow: statistics.median(newer[flow][1]))
    print_table(measured, by_speed)
    draw(measured, by_speed)
