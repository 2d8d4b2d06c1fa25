"""Draws the sweep."""
import matplotlib

matplotlib.use("Agg")
from matplotlib import pyplot, ticker  # noqa: E402

LINES = {"--wait": ("ahead run --wait (a small part of the workspace)", "#b5482a"), "ahead": ("ahead run", "#1f6fb2")}


def plot_sweep(rows, path):
    figure, axes = pyplot.subplots(figsize=(7, 4), dpi=120, layout="tight")
    for kind, (label, colour) in LINES.items():
        line = [row for row in rows if row.name.startswith(f"Sweep, {kind}:")]
        axes.plot([row.rtt * 1000 for row in line], [row.ratio for row in line], "o-", label=label, color=colour)
        for row in line:
            axes.annotate(f"{row.ratio:.3g}", (row.rtt * 1000, row.ratio), (0, 7), textcoords="offset points", ha="center")
    axes.axhline(1, color="grey", linestyle=":", label="local disk")
    axes.set(xlabel="Round trip, ms", ylabel="Full build's time over local disk's", yscale="log")
    axes.margins(y=0.12)
    axes.yaxis.set_major_formatter(ticker.FormatStrFormatter("%g"))
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False)
    figure.savefig(path)
