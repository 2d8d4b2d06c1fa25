# Checkpoints in a job that has nothing to guess

Counts are from single runs over 60 ms on four cores of a busy machine.

## What the flows wait for

Seconds that all processes together waited, from an empty cache in `ahead shell`. The other flows had no kind of wait that reached a second.

| Kind | Flows | |
|---|---|---|
| A store to a mapped local file | Gradle 109, Ant 39, Bazel 19 | [True turns](shared-memory.md#what-it-did-not-gain-a-jvms-counters) |
| The times of a local file with held changes | ccache 38, Meson 36, SCons 10, Go 5, Bazel 3 | [Only the kernel knows them](kernel-stamps-local-files.md). A private folder has no such wait |
| The machine's memory, in `/proc` or `/sys` | Gradle 10, ngspice 9 | Never reads the same twice |
| `mkdir` on local disk | ccache 10, Meson 6 | A watcher would hear a move. A private folder has no such wait |
| A look at `/tmp` while others change it | pytest 5 | `realpath` of `$TMPDIR`. It was gone in a folder that nobody else used |
| A shared mapping of a local file | Go 4 | [Not logged outside `/usr`](mapped-installed-files.md) |
| A pipe that turns real | autotools 4 | Not looked into |
| `statfs` | Cargo, Mercurial and autotools, 0.8 to 1 each | It could be guessed only if free space were rounded, which would hide a small write |

Bazel and Go also waited 2 to 3 s for held output, and Cargo and pytest as long for the job's lock. We found no exact cure for any of these.

## Forks for nothing

pytest took three times local disk's processor time, nearly half of it in forks and page faults. Yet its tests write only to `$TMPDIR`, and read the share only where it is leased.

| pytest: 400 tests, each with a subprocess. Each row includes those above | Guesses | Checkpoints |
|---|---|---|
| Before | 2,366 | 1,794 |
| Leases are used after a step in the guarded `$TMPDIR`, and no dependency is recorded while nothing in the job can be undone | 763 | 1,677 |
| Nothing waits for the emptying of a nameless file | 64 | 829 |
| After 16 commands in a row without a guess, the parent starts the next without a checkpoint | 66 | 495 |

By itself, the first took a loop of 100 temporary files and reads from 88 guesses and 29 checkpoints to none and one. The second was not counted apart.

**Why a leased read may pass a temporary file.** The danger is a colleague who changes the share and then finds the job's earlier step missing. In the guarded folder that colleague waits for the whole journal.
A file that has been moved or linked out counts as before.

**Why no dependency is needed.** A rollback begins at an unconfirmed change, or at a position on which some process depends. If the job has neither, no held step can be undone. A step that has been seen
ends its maker's checkpoint, as before, so no later guess takes it back. We first meant to count only guesses. But a look can be anchored at a dependency, and fail when a later guess makes that batch late.

**The emptying.** pytest truncates the file that captures a test's output. That counted as output which might be the only copy of something, so the next removal waited for it, and all reads were guessed again.
Writes to such a file still count, since a failed one must not be followed by the original's removal.

**The price of the last row.** A child that does guess before its `execve` then waits a round trip for it. The number doubles each time, so a long run pays that a few times.

Together they took the pytest flow from 4.8 to 7.7 s down to 2.5 to 2.8 s, in six alternating timings each on the busy machine.

A second reading found no fault in these. In 24 races between a flag in `$TMPDIR` and a colleague's flag on the share, never were both missed. Nor did a leased read pass a write to a temporary file
that had been moved, linked or sent out. A guess just after quiet spawns, or just after steps that recorded no dependency, came out right.

## All flows, on a quiet machine

One run of `bench/flows_at_once.py --patience 45` on 32 cores. Seconds on the share and on local disk, from an empty cache and then after an edit.
The bars, 1.2 for the median and 2 for the worst, are both missed. The plain mount was not timed.

    ant 11.70/2.80 12.10/2.84
    autotools 13.74/11.05 3.69/3.26
    bazel 11.96/4.45 12.42/1.16
    cargo 10.66/3.44 6.30/2.04
    ccache 8.33/2.82 9.07/3.28
    cmake 2.30/1.72 1.88/1.56
    dpkg 5.74/5.65 5.79/5.54
    dune 2.15/1.20 1.17/0.83
    expect 4.10/3.68 4.96/4.60
    fpga 4.67/3.60 4.96/4.71
    ghdl 0.92/0.76 0.97/0.75
    git 0.93/0.31 1.19/0.78
    go 5.56/1.90 4.37/1.01
    gradle TIMEOUT -
    iverilog 0.91/0.61 0.77/0.57
    mercurial 3.15/1.89 2.33/1.67
    meson 6.83/2.35 7.28/1.80
    ngspice 3.92/1.16 3.99/1.32
    npm 3.41/2.72 3.45/2.85
    pip 6.96/5.18 2.21/1.63
    prove 3.67/3.08 3.27/2.90
    pytest 2.01/1.21 1.97/1.18
    qflow 4.73/3.27 4.18/3.30
    scons 8.06/2.83 11.27/2.84
    sphinx 2.69/1.79 2.17/1.76
    sqlite 0.62/1.35 0.64/1.61
    subversion 2.11/1.24 0.89/0.78
    timing 2.85/2.47 2.29/2.29
    verilator 7.58/7.11 7.67/7.18

With `--private-home`, three at a time. Go is slower that way, and we have not found out why.

    ccache 3.71/3.00 3.27/3.26
    go 9.03/2.13 5.24/0.95
    meson 3.46/2.52 3.08/1.98
