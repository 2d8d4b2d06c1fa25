"""Draws latency against throughput, clients and servers. Run alone, it draws journal/scale.png from the table in journal/scale-runs.md."""
import re
from pathlib import Path

import matplotlib

matplotlib.use("Agg")
from matplotlib import pyplot, ticker  # noqa: E402

JOURNAL = Path(__file__).resolve().parents[1] / "journal"
COLUMNS = "offered", "clients", "servers", "confirmed", "median", "direct", "all"
USUAL = {"offered": 200_000, "clients": 2400, "servers": 3}
PANELS = [("offered", "confirmed", "Operations confirmed a second"), ("clients", "clients", "Clients, at 200,000 a second"),
          ("servers", "servers", "Servers, at 200,000 a second")]
LINES = {"median": "Median", "direct": "99% of direct operations", "all": "99% of all"}


def plot_scale(runs, path):
    """Each run has COLUMNS, and differs from USUAL in one of them at most."""
    figure, panels = pyplot.subplots(1, 3, figsize=(11, 3.5), dpi=110, layout="tight", sharey=True)
    for axes, (varied, across, label) in zip(panels, PANELS):
        chosen = [run for run in runs if all(run[key] == value for key, value in USUAL.items() if key != varied)]
        chosen.sort(key=lambda run: run[varied])
        for key, name in LINES.items():
            axes.plot([run[across] for run in chosen], [run[key] for run in chosen], "o-", label=name)
        axes.set(xlabel=label, yscale="log")
        axes.xaxis.set_major_formatter(ticker.EngFormatter(sep=""))
        axes.yaxis.set_major_formatter(ticker.FormatStrFormatter("%g"))
        axes.spines[["top", "right"]].set_visible(False)
    panels[0].set_ylabel("Latency over a 60 ms link, ms")
    panels[0].legend(frameon=False)
    figure.savefig(path)


def main():
    rows = re.findall(r"^(?:\| [\d,]+ ){7}\|$", (JOURNAL / "scale-runs.md").read_text(), re.M)
    plot_scale([dict(zip(COLUMNS, map(int, re.findall(r"\d+", row.replace(",", ""))))) for row in rows], JOURNAL / "scale.png")


if __name__ == "__main__":
    main()
