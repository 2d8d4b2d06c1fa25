# Speeds as measured for each release

Every run of the benchmarks, with its commit and conditions. [docs/speed.md](../docs/speed.md) has today's figures.

## 0.2.0 against 0.1.0

**The median of 29 real flows takes 1.32 times as long as on local disk from an empty cache, and 1.21 times after an edit.** Release 0.1.0
took 2.25 and 2.41. That meets the bars for the median, 1.5 and 1.25, the second only just: the three runs alone gave 1.21, 1.20 and 1.28.
**The bar for the worst flow after an edit, 2.5, is missed by six:** Cargo, SCons, Go, Bazel, Ant and Gradle. Ant, SCons, git from an empty cache
and the main job's full build are slower than they were.

The conditions:

- Commit `31ab138` against 0.1.0 (`7a3fd9a`), in three alternating runs each, on a virtual machine of 32 AMD EPYC cores that ran nothing else. Its host took
  about 2.5% of the time in the second run of 0.2.0, and under 1% in the others.
- Over 60 ms and 1 Gbit/s, with default settings and read leases (in a virtual machine, `clock_keeps_running = true`), until every write is saved. The flows are in `bench/flows`.
- **Six flows ran at once**, each against **one server** of its own. So they disturbed one another, on local disk too, and differences
  of 0.2 or so mean little. That probably explains the ratios just under 1.
- A step was given up after **30 s**, and the flow's later step was then not run. Both are "unfinished", and count as slowest in every median.
- Every step that finished gave the same answer as on local disk.

Each figure is the time over local disk's, with no allowance for round trips: the median of the three runs, and the worst in brackets.

![Each flow's time over local disk's, in 0.2.0 and in 0.1.0](flows.png)

| Flow | From an empty cache, 0.2.0 | From an empty cache, 0.1.0 | After an edit, 0.2.0 | After an edit, 0.1.0 |
| --- | --- | --- | --- | --- |
| sqlite | 0.41 (0.48) | unfinished | 0.48 (0.49) | unfinished |
| expect | 0.98 (1.12) | 1.69 (1.74) | 0.98 (1.00) | 1.56 (1.66) |
| prove | 1.17 (1.19) | 1.03 (1.11) | 0.99 (1.02) | 1.16 (1.25) |
| sphinx | 1.37 (1.49) | 1.44 (1.52) | 1.00 (1.00) | 1.13 (1.46) |
| autotools | 1.22 (1.30) | 1.37 (1.40) | 1.02 (1.11) | 1.14 (1.22) |
| timing | 0.88 (1.01) | 1.57 (1.72) | 1.03 (1.03) | 1.67 (1.87) |
| verilator | 1.07 (1.13) | 1.03 (1.04) | 1.05 (1.08) | 1.15 (1.19) |
| fpga | 1.32 (1.39) | 1.38 (1.40) | 1.09 (1.26) | 1.01 (1.10) |
| ngspice | 1.07 (1.29) | 2.53 (3.13) | 1.11 (1.45) | 2.88 (2.95) |
| subversion | 1.42 (1.43) | unfinished | 1.12 (1.17) | unfinished |
| git | 4.22 (4.84) | 3.05 (3.14) | 1.16 (1.19) | 1.33 (1.36) |
| ghdl | 1.26 (1.43) | 1.20 (1.22) | 1.16 (1.16) | 1.91 (1.97) |
| cmake | 1.12 (1.18) | 1.13 (1.17) | 1.20 (1.20) | 1.19 (1.20) |
| dpkg | 1.06 (1.11) | 1.08 (1.09) | 1.20 (1.21) | 1.17 (1.27) |
| mercurial | 1.30 (1.40) | 1.45 (1.48) | 1.21 (1.28) | 1.11 (1.19) |
| npm | 1.21 (1.25) | 2.32 (2.43) | 1.22 (1.29) | 2.43 (2.46) |
| pip | 1.17 (1.24) | 1.53 (1.66) | 1.23 (1.29) | 1.67 (1.82) |
| iverilog | 1.23 (1.23) | 2.74 (3.19) | 1.32 (1.41) | 2.49 (3.08) |
| qflow | 1.37 (1.54) | 1.41 (1.46) | 1.38 (1.41) | 1.36 (1.51) |
| ccache | 1.32 (1.80) | 3.62 (3.85) | 1.68 (2.00) | 3.91 (4.10) |
| pytest | 1.96 (1.99) | 7.17 (8.13) | 1.76 (2.42) | 7.90 (8.02) |
| dune | 2.01 (2.16) | 2.25 (2.46) | 2.07 (2.29) | 2.41 (2.92) |
| meson | 2.03 (2.24) | 4.73 (4.82) | 2.17 (2.32) | 4.86 (4.89) |
| cargo | 2.88 (3.06) | 3.36 (3.58) | 2.71 (2.78) | 3.39 (3.53) |
| scons | 2.02 (2.03) | 1.53 (1.60) | 3.58 (4.04) | 2.65 (2.74) |
| go | 6.73 (7.18) | unfinished | 9.20 (10.15) | unfinished |
| bazel | 4.07 (5.81) | unfinished | 22.37 (26.52) | unfinished |
| ant | unfinished | 7.35 (7.88) | unfinished | unfinished |
| gradle | unfinished | unfinished | unfinished | unfinished |
| **The median flow** | **1.32** | **2.25** | **1.21** | **2.41** |

`bench/flows_at_once.py` makes one run. The seconds are in `bench/flows_measured.txt`, from which `bench/plot_flows.py` makes the table and the plot.

On a machine with a load of 110, at an earlier commit (`474b0ad`), the ccache and Meson flows did not finish in 45 s, where 0.1.0 took 16 and 15 s.
Most compilers were waiting for local effects before a change. That was not tried again under such a load.

The main job ran alone, against three servers, with `make -j32`, once in each of the same runs. Here a bar allows two round trips besides.

| The acceptance check's workspace | 0.2.0 | 0.1.0 | Bar | Runs of three that missed it, 0.2.0 and 0.1.0 |
|---|---|---|---|---|
| Full build, from an empty cache | 1.26 (1.29) | 1.13 (1.24) | 1.5 | 0 and 0 |
| Full build | 1.22 (1.28) | 1.15 (1.23) | 1.15 | **2** and 1 |
| Incremental | 1.12 (1.20) | 1.09 (1.18) | 1.15 | **1** and 0 |
| No-op | 1.07 (1.14) | 1.24 (1.32) | 1.1 | 0 and 1 |

## Earlier measurements

The rest of this page was measured earlier, most of it for 0.1.0.

Over 60 ms and 1 Gbit/s, against three servers, with TLS and every write saved. In every run, the output and the saved
files were the same as on local disk. A bar is met if the time is within that multiple of local disk's, plus two round
trips. `./dev bench` repeats all of this; [testing.md](../docs/internals/testing.md) says how it measures, and how the emulated link is
kinder than a real one.

**A full build takes 1.13 to 1.22 times as long as on local disk, which is at the edge of its bar.** So is the no-op
build. Linux's no-op and the serial script miss theirs. Little of that is the link. The servers and the link run on the
same 32 cores as `make -j32`, which counts against us.

## On 32 cores

An AMD EPYC virtual machine that ran nothing else, though its host at times did. At commit `ae821ca`; the rows marked †
are from the older `d3f0426`, and were not measured again. Medians, with the best and the worst, of three runs unless it
says otherwise.

| Work | Local, s | AheadFS, s | Ratio | Bar | Met | MB up / down |
|---|---|---|---|---|---|---|
| 60,000-file workspace, five runs: no-op | 0.70 | 0.86 (0.76 to 0.95) | 1.24 | 1.1 | yes | 0.39 / 0.00 |
| incremental | 1.40 | 1.66 (1.41 to 1.73) | 1.19 | 1.15 | yes | 1.16 / 0.04 |
| full | 4.38 | 4.68 (4.65 to 5.23) | 1.07; see below | 1.15 | yes | 3.95 / 0.31 |
| full, from an empty cache | 4.00 | 4.73 (4.54 to 5.50) | 1.18 | 1.5 | yes | 4.00 / 26.0 |
| The same while the host took 9% of our time: no-op | 0.82 | 0.99 (0.89 to 1.11) | 1.21 | 1.1 | yes | 0.41 / 0.00 |
| incremental | 1.52 | 1.81 (1.71 to 2.61) | 1.19 | 1.15 | yes | 1.20 / 0.05 |
| full | 5.00 | 5.96 (5.07 to 7.95) | 1.19 | 1.15 | **no**, by 0.09 s | 3.81 / 0.30 |
| full, from an empty cache | 5.21 | 6.51 (5.55 to 7.58) | 1.25 | 1.5 | yes | 3.82 / 26.3 |
| The same at 100 Mbit/s †: no-op | 0.63 | 0.80 (0.78 to 0.88) | 1.27 | | | 0.39 / 0.00 |
| incremental | 1.33 | 1.57 (1.50 to 1.66) | 1.18 | | | 1.15 / 0.04 |
| full | 4.17 | 4.75 (4.45 to 5.99) | 1.14 | | | 3.93 / 0.30 |
| full, from an empty cache | 4.20 | 5.08 (4.89 to 5.85) | 1.21 | | | 3.88 / 26.2 |
| Full, with a cache of half the workspace † | 3.87 | 5.13 (4.98 to 5.28) | 1.33 | gentle | yes | 3.93 / 29.1 |
| The slowest of 100 incremental builds, while colleagues change a header every second | 1.28 | 1.63 | 1.27 | 1.5 | yes | 0.99 / 0.02 |
| Linux, tinyconfig: full | 11.59 | 13.18 (12.77 to 13.31) | 1.14 | 1.2 | yes | 6.40 / 0.17 |
| one header changed | 4.53 | 5.33 (5.11 to 5.36) | 1.18 | 1.2 | yes | 2.79 / 0.02 |
| no-op | 1.23 | 1.76 (1.69 to 1.85) | 1.43 | 1.2 | **no**, by 0.16 s | 0.21 / 0.01 |
| full, from an empty cache, one run | 15.95 | 19.77 | 1.24 | | | 6.97 / 55.9 |
| `git status` in that tree, six runs | 0.27 | 0.41 (0.39 to 0.44) | 1.53 | 1.3 | yes | 0.66 / 0.00 |
| `git checkout` of 800 files, six runs | 0.28 | 0.46 (0.44 to 0.55) | 1.64 | 1.3 | yes, by 0.02 s | 3.78 / 0.11 |
| A configure script | 3.17 | 3.89 (3.71 to 4.03) | 1.23 | 1.3 | yes | 0.12 / 0.02 |
| A Verilator regression | 4.21 | 4.34 (4.16 to 4.47) | 1.03 | 1.3 | yes | 0.80 / 0.03 |
| Python started from the share, 15 runs | 0.08 | 0.21 (0.21 to 0.24) | 2.56 | 1.3 | yes | 0.00 / 0.00 |
| A serial script that prints to a pipe after every write | 3.86 | 5.18 (5.09 to 5.39) | 1.34 | 1.3 | **no**, by 0.04 s | 0.03 / 0.02 |
| The plain mount at 0 ms, a tenth of the workspace † | 0.57 | 3.25 (3.19 to 3.25) | 5.71 | 6 | yes | 0.89 / 0.37 |

The full build's 1.07 is too kind: the same local build took 4.00 s in the row below it. `git checkout` missed by 0.01 s
at an older commit, and nothing was changed for it.

**The acceptance check passed six runs of eleven.** It has a workspace of its own, and takes the median of three builds
of each kind. These are all eleven of its runs, and bold figures miss their bars. The last four are of `36d33a7`, which
differs only by two small fixes, so their luck is the host's:

| The host took | Cold | Warm | Incremental | No-op | Passed |
|---|---|---|---|---|---|
| 15% | 1.07 | **1.36** | 1.18 | **1.26** | no |
| 4% | 1.12 | 1.17 | 1.12 | 1.19 | yes |
| 0.4% | 1.15 | 1.14 | 1.05 | 1.28 | yes |
| 0.1% | 1.21 | **1.22** | 1.07 | 1.29 | no, by 0.13 s |
| 0% | 1.23 | 1.15 | 1.09 | **1.31** | no, by under 0.01 s |
| 1.5% | 1.14 | **1.19** | 1.14 | 1.24 | no, by 0.06 s |
| 0.3% | 1.19 | 1.13 | 1.11 | **1.33** | no, by 0.01 s |
| 0.8% | 1.16 | 1.15 | 1.11 | 1.25 | yes |
| 0.3% | 1.14 | 1.17 | 1.10 | 1.25 | yes |
| 0.2% | 1.18 | 1.15 | 1.11 | 1.20 | yes |
| 0.2% | 1.14 | 1.16 | 1.12 | 1.23 | yes |

The no-op build needs both of the round trips that it is allowed, one to enter the folder and one to confirm. That
leaves it 0.06 s on a quiet machine, which is about what it costs.

Summed over all its processes, a warm full build waited 1.1 s for other processes of its job and 0.3 s for a batch to close between
spawns. A cold one also waited 3.2 s for names, and one with half a cache 17 s for content. Linux's full build waited
0.7 s for processes that cannot be checkpointed. Git, configure and the serial script waited for nothing that `--stats`
names. The last save took 60 to 80 ms, 100 for `git checkout` and 130 for configure.

The profiles and attempts for what is missed are in the journal: [build-speed](build-speed.md) and
[cheaper-checkpoints](cheaper-checkpoints.md), with [token-race](token-race.md), for the workspace
and the serial script, [everyday-speed](everyday-speed.md) for Linux and git.
[other-programs](other-programs.md) has work that is much slower than any of this, mostly because it makes
folders, locks or FIFOs on local disk.

## From 0 to 160 ms

![A full build's time over local disk's, against the round trip](speed.png)

| Round trip, ms; one run each | 0 | 20 | 40 | 80 | 160 |
|---|---|---|---|---|---|
| `ahead run`, the whole workspace: s | 4.15 | 4.19 | 4.28 | 4.38 | 4.65 |
| times local | 1.13 | 1.12 | 1.14 | 1.18 | 1.25 |
| times local, less two round trips | 1.13 | 1.12 | 1.12 | 1.14 | 1.17 |
| `ahead run --wait`, 8 models: times local | 5.3 | 71 | 137 | 247 | 504 |

## Large files, fixed costs and empty caches

One run each. The large files are at `ae821ca`, and the rest at the slightly older `56a7cb0`, unless it says otherwise.

| Work | Measured | Bar | Met |
|---|---|---|---|
| A 2 GB file under `ahead run`: writing, reading | 91%, 98% of the link; at `56a7cb0`, three runs of writing gave 84%, and at `d3f0426` one gave 98%. We do not know why | 85% | not always |
| The same on the plain mount | 96%, 97% | 85% | yes |
| The same on two separate machines, real TCP, one server, at an older commit: writing under `ahead run`, on the mount, reading | 86%, 91%, 88%; without the package's TCP limits, 38% each | 85% | yes |
| A look-up during such a read: median, slowest 1% | 69, 75 ms | no queueing | yes |
| A look-up during such a write | 70, 89 ms | no queueing | yes |
| The plain mount at 0 ms with `-j8`, three runs a little before `d8078a6` | 6.95 s against 1.35: 5.1 | 6 | yes |
| A temporary file on the share | Sent, unless it and all that used it end within one batch, which waits for that for up to 1 s or 4 MiB | never sent | **in part** |
| What `ahead run true` adds | 7 ms | 20 ms | yes |
| A client that holds 60,000 files | 41 MB resident; idle, 0.01% of a core, once it has saved its index | 200 MB | yes |

| From an empty cache | Local, s | AheadFS, s | MB down |
|---|---|---|---|
| One core of the workspace's hundred | 0.20 | 0.53 | 0.7 |
| ninja, a fifth of the workspace | 0.60 | 1.07 | 5.6 |
| `git status`, a fifth of the workspace | 0.03 | 1.30 | 11.1 |
| Python's imports | 0.12 | 1.25 | 12.6 |

Files of 256 KiB to 64 MiB are prefetched if an earlier run used them, or once their neighbours have been read. The
first use of a toolchain on the share is still a chain of misses: [the journal](client-prefetch.md).

## Everyday commands

`./dev bench everyday`, on 14,000 files of 130 MB, at `56a7cb0`. Two runs each, so these are rough. Each includes two
round trips, 0.12 s.

| Work | Local, s | AheadFS, s | | Work | Local, s | AheadFS, s |
|---|---|---|---|---|---|---|
| `find` | 0.06 | 0.17 | | `git add` and `commit` | 0.87 | 0.94 |
| `grep -r` | 0.18 | 0.27 | | `git clone` | 1.03 | 1.10 |
| `git grep` | 0.27 | 0.76 | | ninja, 3,000 copies | 1.18 | 3.05 |
| `tar x` | 0.59 | 0.88 | | SQLite, 2,000 transactions | 2.48 | 0.54 |
| `cp -r` | 0.58 | 0.97 | | SQLite, 500,000 rows in an index | 3.00 | 3.71 |
| `rm -r` | 0.34 | 0.28 | | 300,000 writes of 100 bytes | 0.73 | 1.18 |

Threads `stat` side by side, but `open` and `read` one at a time. ninja pays three forks for each command, which shows
when commands are this short. SQLite's index now sends 12 MB, not 43. Its time hardly changed: an earlier run took
3.90 s, beside 2.11 on local disk.

## Beside NFS and CephFS

A chip workspace of 2,000 files, which they can finish, with `make -j6` on a busy machine. Seconds; the peers ran once,
AheadFS three times (medians).

| Over 60 ms | Local disk, full | Cold | Warm | No-op | Right after a colleague's edit | A writer, while a reader is cut off |
|---|---|---|---|---|---|---|
| AheadFS, `ahead run`, three servers | 1.26 | 2.03 | 1.63 | 0.41 | 1.66, right | 0.04 |
| CephFS 16, FUSE client | 1.03 | 146 | 118 | 5.5 | 13.9, right | 63 |
| Kernel NFS 4.2, in an emulated guest | 12.7 | 246 | 106 | 4.9 | 6.1, **stale** | 90 |

| Beside the servers | Local disk, full | Warm | No-op |
|---|---|---|---|
| AheadFS, the plain mount | 1.11 | 3.66 | 0.48 |
| CephFS 16, FUSE client | 1.34 | 7.03 | 1.41 |

The guest's processor is emulated, so take its local time off NFS's. The peers' link is a packet relay, which at "0 ms"
still took 1.3 ms under that load; that counts against CephFS. Each peer had one server and one copy.

The `baseline` commit is compared in [the journal](build-speed.md).

## After the fixes of order

The fixes since 6784f15 cost speed. These are times over local disk's for a large workspace, across 60 ms, as medians of three alternating runs,
with the worst in brackets. Both sides had read leases. The two rows for `tar` are from an earlier commit.

| Work | Now | 6784f15 |
|---|---|---|
| Full build | 2.48 (2.51) | 1.17 (1.25) |
| ... from an empty cache | 2.46 (2.48) | 1.26 (1.27) |
| ... incremental | 1.85 (1.92) | 1.10 (1.16) |
| ... no-op | 1.20 (1.25) | 1.15 (1.22) |
| `tar xf` of 100 small files, in seconds | 0.09 | 0.09 |
| `tar xvf >log` of the same, in seconds | 6.6 | 0.09 |

A change to the share now waits for the output before it, so a job that logs each step to a file or a pipe takes a round trip a step to be saved.
[A compiler's temporary files count as output](bugs/flag-before-the-log.md), which is what doubles the time of a full build. gcc makes none with `-pipe`.
Before Linux 6.16 each write on the plain mount waits too: see the [changelog](../CHANGELOG.md).

## The main job while it prints

The builds above were silent, and nobody edited during them, which hid the two largest costs. `./dev bench main-job` prints on a terminal and has a colleague. These are three
alternating runs of 0.2.0 (`a00d642e`) and of `cc178e98`, which has the guarded `$TMPDIR` and the other changes that ended the known losses, but no work on speed. 32 AMD EPYC cores.

| Times local disk | 0.2.0 | `cc178e98` |
|---|---|---|
| `ahead shell`: empty cache | 2.93, 2.71, 2.93 | 2.68, 3.13, 3.40 |
| full | 2.77, 2.72, 2.16 | 2.60, 2.13, 2.54 |
| incremental | 1.84, 1.68, 1.56 | 1.62, 1.65, 1.70 |
| no-op | 1.17, 1.22, 1.10 | 1.11, 1.56, 1.09 |
| while a colleague edits | 17.5, 19.1, 15.7 | 13.5, 4.5, 16.5 |
| `ahead run`: empty cache | 2.70, 2.84, 2.23 | 2.67, 2.17, 2.25 |
| full | 2.79, 2.67, 2.28 | 2.71, 2.39, 3.10 |
| incremental | 1.83, 1.24, 1.55 | 1.69, 2.13, 1.79 |
| no-op | 1.16, 1.67, 1.10 | 1.07, 1.14, 1.15 |
| while a colleague edits | 17.0, 22.1, 18.8 | 11.9, 6.2, 12.5 |
| Seconds for which the processors waited for their host | 3, 120, 742 | 10, 1,761, 159 |

Only the first pair was quiet. The 4.5 and the 6.2 come of a local build that took 14 s for 4. In the quiet pair the contended builds went from 69 and 64 s to 54 and 45 s, and nothing
else moved beyond the noise. That is as foreseen: freeing `$TMPDIR` gains nothing for a build that prints, until its output makes no turns either.

The same again on a quiet host, where no run waited over 12 s for it. These are the figures of the manual.

| Times local disk | 0.2.0 | `346cca71` |
|---|---|---|
| `ahead shell`: empty cache | 2.86, 2.86, 2.80 | 2.69, 2.79, 2.71 |
| full | 2.74, 2.69, 2.64 | 2.54, 2.67, 2.74 |
| incremental | 1.74, 1.72, 1.69 | 1.70, 1.80, 1.74 |
| no-op | 1.14, 1.13, 1.11 | 1.05, 1.25, 1.18 |
| while a colleague edits | 17.1, 19.0, 18.8 | 11.6, 13.3, 12.2 |
| `ahead run`: empty cache | 2.67, 2.63, 2.79 | 2.82, 2.83, 2.76 |
| full | 2.63, 2.77, 2.67 | 2.68, 2.74, 2.63 |
| incremental | 1.67, 1.81, 1.77 | 1.79, 1.60, 1.65 |
| no-op | 1.22, 1.23, 1.13 | 1.22, 1.14, 1.16 |
| while a colleague edits | 14.8, 14.6, 14.6 | 12.3, 11.2, 10.6 |

## With the shell's own terminal, and warnings

`./dev bench main-job --runs 1`, three times for each commit in turn, on a virtual machine of 32 cores that ran nothing else. Times local disk's, in the order of the runs.
The host was short of processors during the newer commit's third run.

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `ca719e0c`, `ahead shell` | 2.79, 2.81, 2.88 | 2.79, 2.85, 2.88 | 1.79, 1.66, 1.78 | 1.16, 1.06, 1.20 | 11.9, 12.8, 11.1 |
| `9fb9fcc4`, `ahead shell` | 1.34, 1.27, 1.33 | 1.25, 1.34, 1.31 | 1.38, 1.24, 1.32 | 1.25, 1.12, 1.10 | 1.37, 1.36, 1.37 |
| `ca719e0c`, `ahead run` | 2.82, 2.91, 2.68 | 2.63, 2.79, 2.80 | 1.50, 1.73, 1.84 | 1.07, 1.08, 1.22 | 12.1, 11.8, 12.5 |
| `9fb9fcc4`, `ahead run` | 2.64, 2.78, 2.70 | 2.60, 2.75, 2.59 | 1.85, 1.87, 1.83 | 1.04, 1.11, 1.21 | 8.88, 10.5, 13.8 |

The shell's bars are 1.15, 1.05, 1.05, 0.9 and 1.3, each plus two round trips. Only the no-op build comes near its bar, on either side of it. What is left in the shell is
[the cost of a process](cost-of-a-process.md). Under `ahead run` no gain is clear but a small one in the full build, the incremental build may have become slower,
and the contended one is hardly helped by warnings. We have not traced why.

## With packs, and builds that give way

By the same method. The third round was slower for both commits, on local disk too.

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `ca719e0c`, `ahead shell` | 3.03, 2.67, 2.81 | 2.89, 2.65, 2.59 | 1.70, 1.64, 1.64 | 1.18, 1.19, 1.20 | 13.9, 13.7, 11.4 |
| `e38b199d`, `ahead shell` | 1.29, 1.32, 1.30 | 1.33, 1.34, 1.31 | 1.31, 1.30, 1.21 | 1.20, 1.24, 1.12 | 1.27, 1.26, 1.36 |
| `ca719e0c`, `ahead run` | 2.81, 2.68, 2.71 | 2.79, 2.87, 2.79 | 1.67, 1.86, 1.63 | 1.10, 1.19, 1.13 | 10.4, 9.65, 9.65 |
| `e38b199d`, `ahead run` | 2.78, 2.93, 3.09 | 2.63, 2.81, 2.66 | 1.76, 2.02, 1.84 | 1.08, 1.15, 1.10 | 4.09, 3.77, 4.06 |

Only the shell's contended build meets its bar, and a colleague now costs it nothing that we can measure. [Where the rest goes](where-the-clock-goes.md) has not moved.
Under `ahead run` the contended build gained by [giving way](turns.md). Its cold and incremental ratios look worse, but their median times on the share do not:
10.4 s for 10.9, and 2.13 s for 2.11.

`./dev bench contended-tail` at `d6a3fdf9`, three runs. The bar for the slowest is 1.5, plus two round trips, which only the first run meets.

| Contended incremental builds, times local disk's | | | |
|---|---|---|---|
| The median | 1.36 | 1.37 | 1.37 |
| The slowest of 99 | 1.56 | 1.61 | 2.04 |
| With the sequencer killed | 2.90 | 3.57 | 3.87 |

After the kill, the processes together still wait 32 to 39 s for "the time of a file that others watch".

## Release 0.3.0

By the same method. No run's processors together waited over 51 s for their host.

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `a00d642e`, `ahead shell` | 2.68, 3.05, 2.78 | 2.80, 2.69, 2.74 | 1.73, 1.65, 1.64 | 1.20, 1.06, 1.13 | 17.7, 19.6, 20.0 |
| `e022da47`, `ahead shell` | 1.32, 1.32, 1.22 | 1.24, 1.24, 1.34 | 1.18, 1.34, 1.35 | 1.11, 1.17, 1.15 | 1.34, 1.36, 1.43 |
| `a00d642e`, `ahead run` | 2.25, 2.74, 2.90 | 2.77, 2.74, 2.79 | 1.68, 1.63, 1.53 | 1.18, 1.10, 1.19 | 15.7, 17.9, 10.8 |
| `e022da47`, `ahead run` | 2.69, 2.72, 2.57 | 2.54, 2.69, 2.66 | 1.73, 1.70, 1.66 | 1.19, 1.04, 1.13 | 3.50, 3.62, 3.56 |

The full build's 1.24 in the shell is within the noise of the 1.33 above. Under `ahead run` only the contended build has clearly gained. **Every bar is missed,** also the one that was met above:

| The bar; the median's seconds over it, after two round trips | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `ahead shell` | 1.15; 0.52 | 1.05; 0.73 | 1.05; 0.29 | 0.9; 0.06 | 1.3; 0.13 |
| `ahead run` | 1.7; 3.92 | 1.6; 4.02 | 1.4; 0.26 | 0.9; 0.04 | 2.0; 6.36 |

| Build | Its floor | What was tried |
|---|---|---|
| In the shell | About 1.09, for the forks that promise 4 needs and two round trips | [cost-of-a-process](cost-of-a-process.md), [where-the-clock-goes](where-the-clock-goes.md) |
| No-op | About 0.97, since nearly all of it is `make`'s own code | The first of those |
| Under `ahead run` | 72 turns, or 4.3 s. It takes 85, at 115 ms each and not 60. So the floor does not excuse the miss | [turns](turns.md) |

No floor of their own was worked out for the incremental and contended builds. `--output pipe` and `file` were last timed in [turns](turns.md), and the flows were not run again.
The bars for content are in [packs-read-again](packs-read-again.md#what-each-change-gained), with [the roofline](packs.md#the-roofline). Those were not run again either.

### Without a clock that keeps running

`./dev bench main-job --runs 1 --set 'clock_keeps_running = false'` at `b55def90`, three times, on another such machine, as are the next two tables. Its host was short of processors in the first round,
and the 0.93 comes of a local build that took 6.1 s.

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `ahead shell` | 1.29, 1.30, 1.36 | 1.32, 1.31, 1.30 | 1.38, 1.30, 1.35 | 1.33, 1.33, 1.30 | 0.93, 1.45, 1.28 |
| `ahead run` | 3.28, 3.58, 3.52 | 3.43, 3.51, 3.58 | 2.10, 2.20, 2.26 | 1.58, 1.79, 1.63 | 3.94, 4.04, 3.63 |

In the shell only the no-op build notices. Under `ahead run` a full build takes a third longer, which fits [its further turns](turns.md).

### Against the baseline

The baseline cannot give a job its own terminal. So these are the acceptance check's builds under `ahead run`, printing on a terminal, in turn.

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `bba6160` | 1.86, 2.10, 2.07 | 2.22, 2.04, 2.17 | 1.51, 1.56, 1.57 | 1.29, 1.46, 1.47 | 3.07, 4.33, 4.25 |
| `b55def90` | 2.40, 2.43, 2.47 | 2.14, 2.50, 2.44 | 1.68, 2.77, 1.84 | 1.08, 1.13, 1.28 | 3.24, 3.65, 3.62 |

**The baseline is faster at the first three.** It comes from before [the fixes of order](#after-the-fixes-of-order), which brought the turns. We do not know the cause of the 2.77.

### The peers again

`make -s -j6` in about 2,000 files, over 60 ms, in seconds. The peers ran once, on one server, while the machine also compiled at the lowest priority.

| | Local disk, full | From an empty cache | Full | No-op |
|---|---|---|---|---|
| `ahead run`, the median | 0.56 | 0.90 | 0.86 | 0.26 |
| CephFS 16, FUSE client | 0.68 | 149 | 110 | 6.2 |
| Kernel NFS 4.2, in a guest whose processor is emulated | 17 | 226 | 106 | Not run |

AheadFS took 0.93, 0.87 and 0.90 s from an empty cache, 0.90, 0.86 and 0.83 for a full build, and 0.29, 0.26 and 0.25 for none, with its servers on the same six cores.
CephFS took 12.5 s right after a colleague's edit, with the right answer, and a writer waited 64 s while a reader was cut off. NFS ran out of the eight minutes that we gave it before its no-op build. MooseFS, sshfs and rclone were not run.

## After the cures of the known issues

`e047b8e4` against the release, `989d9ddd`, in three alternating runs each, on a virtual machine of 32 AMD EPYC cores that ran nothing else. These are the acceptance check's builds,
printing on a terminal, over 60 ms and 1 Gbit/s, with three servers and the lab's default settings. A run's processors together waited 2 to 72 s for their host, and the full build took 3.4 to 4.9 s on local disk.
Every build printed and saved the same as on local disk. Each cell has the three runs' times over local disk's, and then their median.

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `989d9ddd`, `ahead shell` | 1.44, 1.35, 1.42: **1.42** | 1.37, 1.27, 1.32: **1.32** | 1.12, 1.15, 1.30: **1.15** | 1.09, 1.16, 1.12: **1.12** | 1.41, 1.34, 1.55: **1.41** |
| `e047b8e4`, `ahead shell` | 1.44, 1.40, 1.40: **1.40** | 1.35, 1.35, 1.37: **1.35** | 1.15, 1.38, 1.22: **1.22** | 1.17, 1.27, 1.19: **1.19** | 1.31, 1.36, 1.46: **1.36** |
| `989d9ddd`, `ahead run` | 4.68, 3.76, 3.91: **3.91** | 4.18, 4.06, 3.65: **4.06** | 2.20, 1.96, 2.02: **2.02** | 1.13, 1.18, 1.07: **1.13** | 4.81, 4.84, 4.76: **4.81** |
| `e047b8e4`, `ahead run` | 3.67, 4.16, 4.36: **4.16** | 4.14, 3.84, 4.02: **4.02** | 1.93, 1.87, 1.98: **1.93** | 1.11, 1.10, 1.14: **1.11** | 4.61, 4.69, 4.82: **4.69** |

**The no-op build in the shell may have become slower.** It took 110, 150 and 140 ms more than on local disk, and the release 50, 130 and 80 ms more. Three runs do not settle that, and we did not look for a cause.
No other median is above the release's worst run. The medians miss every bar, at both commits.

**Under `ahead run` both commits are far slower than `b55def90` was [above](#against-the-baseline):** a full build takes 4.0 times as long as on local disk, against 2.4.
We did not time that commit again, so we do not know whether the code, the check or the machine has changed.

## Fewer turns and waits

`bd990b21` against the release, `989d9ddd`, in three alternating runs each, on a quiet machine of 32 cores (a virtual one, AMD EPYC). These are the acceptance check's builds, one round in each run,
printing on a terminal, over 60 ms and 1 Gbit/s, with three servers and the lab's default settings. Every build printed and saved the same as on local disk.
A run's processors together waited 7, 26 and 170 s for their host with the release, and 55, 41 and 100 s with `bd990b21`. Each cell has the three runs' times over local disk's, and then their median.

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `989d9ddd`, `ahead shell` | 1.35, 1.34, 1.06: **1.34** | 1.48, 1.36, 1.33: **1.36** | 1.13, 1.17, 1.28: **1.17** | 1.05, 1.02, 1.13: **1.05** | 1.33, 1.44, 1.45: **1.44** |
| `bd990b21`, `ahead shell` | 1.48, 1.41, 1.45: **1.45** | 1.36, 1.46, 1.25: **1.36** | 1.17, 1.08, 1.28: **1.17** | 1.29, 1.24, 1.18: **1.24** | 1.58, 1.47, 1.15: **1.47** |
| `989d9ddd`, `ahead run` | 3.91, 3.87, 2.72: **3.87** | 3.53, 3.82, 3.82: **3.82** | 1.96, 1.88, 1.71: **1.88** | 1.05, 1.10, 1.12: **1.10** | 4.81, 4.01, 5.51: **4.81** |
| `bd990b21`, `ahead run` | 2.34, 2.25, 2.34: **2.34** | 2.18, 2.47, 2.06: **2.18** | 1.61, 1.58, 1.81: **1.61** | 1.05, 1.20, 1.02: **1.05** | 2.62, 2.35, 2.80: **2.62** |

The same runs in seconds, on the share and on local disk:

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `989d9ddd`, `ahead shell` | 5.00/3.70, 5.87/4.38, 5.28/4.96 | 5.41/3.66, 5.36/3.94, 5.92/4.45 | 2.48/2.20, 2.55/2.17, 3.80/2.98 | 0.67/0.64, 0.59/0.58, 1.06/0.94 | 5.44/4.10, 4.95/3.44, 7.78/5.35 |
| `bd990b21`, `ahead shell` | 6.21/4.21, 5.80/4.11, 6.46/4.46 | 5.63/4.13, 5.75/3.93, 6.09/4.87 | 2.92/2.49, 2.44/2.26, 2.89/2.26 | 0.87/0.68, 0.89/0.72, 0.74/0.63 | 6.16/3.90, 5.98/4.06, 5.84/5.10 |
| `989d9ddd`, `ahead run` | 16.12/4.12, 17.13/4.43, 15.31/5.63 | 15.20/4.31, 17.87/4.67, 17.73/4.64 | 4.57/2.33, 4.34/2.31, 4.80/2.80 | 0.69/0.66, 0.71/0.64, 0.69/0.62 | 19.81/4.12, 18.37/4.59, 19.54/3.55 |
| `bd990b21`, `ahead run` | 10.59/4.53, 9.47/4.22, 10.26/4.39 | 9.48/4.34, 9.81/3.97, 10.35/5.03 | 4.01/2.50, 3.74/2.36, 4.23/2.34 | 0.76/0.72, 0.85/0.71, 0.73/0.72 | 11.01/4.20, 10.96/4.67, 11.05/3.94 |

**Under `ahead run` the cold, full and contended builds take about 40% less time.** Each of their runs beats the release's best. The incremental build's gain is within the spread of the ratios.

**`ahead shell` has gained nothing, and its cold and no-op builds look slower.** All three ratios of each are above the release's worst.
The no-op build took 190, 170 and 110 ms more than on local disk, and the release's 30, 10 and 120 ms more. [The last comparison](#after-the-cures-of-the-known-issues) pointed the same way, so that one is probably real.
The cold build is less sure: the release had 1.42 in that comparison, and its 1.06 here comes of a slow local build. The contended build's median is also just above the release's worst. We did not look for causes.

| The bar; the median's seconds over it, after two round trips | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `ahead shell` | 1.15; 1.21 | 1.05; 1.17 | 1.05; 0.19 | 0.9; 0.12 | 1.3; 0.58 |
| `ahead run` | 1.7; 2.68 | 1.6; 2.42 | 1.4; 0.39 | 0.9; met | 2.0; 2.49 |

The one bar that is met is met by 10 ms.

### The check's scripts of other tools

The same commits on another such machine, under `ahead run --relay-output` over 60 ms. Each of three alternating runs started a new lab and ran each script once, where the check runs it three times in one lab.
The last column is the check's own way, once, for the seven short scripts. The release has no `--private-tmp`, so it ran `scratch-in-tmp` without, and that row compares the option with its absence.
Every job printed the same as on local disk; no other client looked at what was saved. Each pair is seconds on the share and on local disk.

| Script | `989d9ddd` | `bd990b21` | The bar, by the median | `bd990b21`, in one lab |
|---|---|---|---|---|
| `own-tcp-connection` | 18.31/0.12, 18.27/0.14, 20.16/0.11 | 0.20/0.12, 0.18/0.13, 0.21/0.22 | Met | 0.18/0.18, 0.17/0.16, 0.14/0.11 |
| `readonly-shared-mapping` | 9.71/0.07, 9.69/0.06, 9.72/0.09 | 0.36/0.07, 0.25/0.08, 0.27/0.11 | Met | 0.25/0.08, 0.26/0.11, 0.26/0.07 |
| `sqlite-wal-regression` | 26.43/0.06, 26.86/0.05, 25.74/0.06 | 0.29/0.06, 0.22/0.05, 0.30/0.11 | Met | 0.22/0.06, 0.23/0.05, 0.23/0.06 |
| `cpu-time-limit` | 2.95/0.15, 3.06/0.17, 2.86/0.16 | 0.43/0.15, 0.41/0.15, 0.75/0.27 | Met | 0.43/0.16, 0.42/0.18, 0.36/0.16 |
| `merged-coverage` | 9.72/0.82, 9.81/0.76, 10.40/0.79 | 1.12/0.77, 1.13/0.77, 1.14/0.84 | Met | 1.05/1.11, 1.08/0.79, 1.11/0.85 |
| `large-simulator` | 17.36/1.66, 16.14/1.69, 17.21/1.65 | 2.50/1.59, 2.57/1.64, 2.61/2.07 | Met | Not run |
| `mapped-linker-output` | 5.48/0.64, 5.46/0.61, 5.28/0.63 | 1.19/0.60, 1.17/0.58, 2.93/3.01 | Missed by 0.05 | 1.17/0.64, 1.14/0.59, 1.14/0.57 |
| `scratch-in-tmp` | 9.52/0.20, 9.44/0.18, 9.61/0.18 | 0.69/0.20, 0.61/0.19, 0.72/0.23 | Missed by 0.06 | 0.66/0.21, 0.64/0.21, 0.64/0.22 |
| `package-under-fakeroot` | 31.00/0.36, 31.02/0.35, 31.33/0.37 | 21.05/0.40, 21.06/0.38, 21.36/0.39 | Missed by 20.21 | Not run |

**Six of nine meet the bar, and the release met none.** The bar is 1.3 times local disk's time (2 for `large-simulator`), plus 0.36 s. The runs in one lab gave the same verdicts.
In the third run of `bd990b21` the processors together waited 69 s for their host, against under 1 s in the other five. In that run alone `cpu-time-limit` missed, and `mapped-linker-output` passed because local disk was slow.

The acceptance check's seven tests of the promises all held at `bd990b21`, in one run with `AHEAD_LEASES=off`.
The real flows, the contended tail, `--output pipe` and `file`, and `clock_keeps_running = false` were not timed again.

## The build, real tools and a failure at peak

All of this is from quiet machines of 32 cores (virtual ones, AMD EPYC), over 60 ms.

### The build

`c543ec23` against the release, `989d9ddd`, by [the same method](#fewer-turns-and-waits). Every build printed and saved the same as on local disk. `c543ec23` comes before `30177182`, which asks for fewer huge pages.
A run's processors together waited 6, 21 and 4 s for their host with the release, and 36, 9 and 50 s with `c543ec23`.

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `989d9ddd`, `ahead shell` | 1.42, 1.33, 1.42: **1.42** | 1.36, 1.38, 1.36: **1.36** | 1.21, 1.15, 1.21: **1.21** | 1.11, 1.14, 1.13: **1.13** | 1.45, 1.42, 1.51: **1.45** |
| `c543ec23`, `ahead shell` | 1.18, 1.31, 1.27: **1.27** | 1.27, 1.19, 1.40: **1.27** | 1.22, 1.15, 1.18: **1.18** | 1.00, 1.08, 1.03: **1.03** | 1.29, 1.33, 1.20: **1.29** |
| `989d9ddd`, `ahead run` | 4.27, 4.04, 3.91: **4.04** | 4.64, 4.12, 4.59: **4.59** | 2.16, 2.03, 2.05: **2.05** | 1.06, 1.10, 1.09: **1.09** | 5.01, 5.50, 4.53: **5.01** |
| `c543ec23`, `ahead run` | 2.07, 2.07, 2.06: **2.07** | 2.07, 2.03, 2.01: **2.03** | 1.58, 1.62, 1.53: **1.58** | 0.91, 1.09, 1.03: **1.03** | 2.39, 2.63, 2.41: **2.41** |

The same runs in seconds, on the share and on local disk:

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `989d9ddd`, `ahead shell` | 5.75/4.04, 5.89/4.45, 5.62/3.96 | 5.66/4.16, 5.78/4.17, 5.16/3.78 | 2.55/2.11, 2.72/2.37, 2.48/2.05 | 0.62/0.57, 0.73/0.64, 0.66/0.58 | 5.38/3.71, 5.93/4.17, 5.77/3.81 |
| `c543ec23`, `ahead shell` | 5.60/4.76, 5.40/4.11, 6.24/4.90 | 5.64/4.45, 4.96/4.16, 5.71/4.09 | 2.82/2.31, 2.61/2.27, 2.79/2.36 | 0.66/0.66, 0.68/0.63, 0.66/0.64 | 5.58/4.31, 5.56/4.19, 5.22/4.36 |
| `989d9ddd`, `ahead run` | 17.16/4.02, 16.24/4.02, 16.20/4.15 | 16.68/3.60, 16.79/4.07, 17.08/3.72 | 4.22/1.96, 4.58/2.25, 3.99/1.95 | 0.60/0.57, 0.73/0.66, 0.60/0.56 | 19.24/3.84, 20.35/3.70, 17.76/3.92 |
| `c543ec23`, `ahead run` | 8.30/4.01, 8.27/3.99, 8.47/4.11 | 8.10/3.92, 7.96/3.93, 8.30/4.14 | 3.51/2.22, 3.38/2.09, 3.56/2.33 | 0.66/0.73, 0.64/0.59, 0.63/0.61 | 10.31/4.31, 10.47/3.98, 10.18/4.22 |

**Under `ahead run` the cold, full and contended builds take about half the release's time,** and the incremental one a sixth less. Each of those runs beats the release's best.

**In `ahead shell` the ratios are better, but the seconds on the share are not.** Their medians are 5.60, 5.64, 2.79, 0.66 and 5.56, against the release's 5.75, 5.66, 2.55, 0.66 and 5.77.
The local builds were up to 18% slower in the runs of `c543ec23`, by their medians. That may be the host, which would slow the share too, or work that the lab still does while the local build runs. We do not know which, so we claim no gain in the shell.

| The bar; the median's seconds over it, after two round trips | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `ahead shell` | 1.15; 0.49 | 1.05; 0.85 | 1.05; 0.19 | 0.9; met by 0.04 | 1.3; met by 0.14 |
| `ahead run` | 1.7; 1.36 | 1.6; 1.56 | 1.4; 0.28 | 0.9; met by 0.04 | 2.0; 1.62 |

### The check's scripts

`c543ec23` ran each script three times in one lab, in each of the three runs above. The release ran only `package-under-fakeroot`: 31.01/0.35, 30.89/0.32 and 31.19/0.35. Each pair is seconds on the share and on local disk.

| Script | First run | Second | Third | The bar |
|---|---|---|---|---|
| `own-tcp-connection` | 0.19/0.11, 0.14/0.12, 0.15/0.12 | 0.15/0.12, 0.22/0.11, 0.16/0.19 | 0.19/0.14, 0.15/0.14, 0.15/0.11 | Met |
| `readonly-shared-mapping` | 0.25/0.08, 0.24/0.07, 0.27/0.07 | 0.24/0.07, 0.23/0.08, 0.25/0.07 | 0.26/0.08, 0.24/0.08, 0.27/0.09 | Met |
| `sqlite-wal-regression` | 0.22/0.06, 0.23/0.06, 0.22/0.05 | 0.22/0.05, 0.22/0.07, 0.21/0.07 | 0.22/0.07, 0.22/0.07, 0.23/0.06 | Met |
| `cpu-time-limit` | 0.39/0.17, 0.34/0.15, 0.33/0.16 | 0.40/0.15, 0.32/0.16, 0.32/0.15 | 0.41/0.16, 0.35/0.18, 0.35/0.18 | Met |
| `merged-coverage` | 0.98/0.94, 0.96/0.73, 1.00/0.78 | 1.05/0.70, 1.20/0.76, 1.06/0.89 | 1.14/0.85, 1.10/0.81, 1.03/0.83 | Met |
| `large-simulator` | 2.66/1.86, 3.75/1.82, 3.75/1.84 | 2.44/1.73, 2.53/1.58, 2.62/1.65 | 2.84/1.98, 3.83/1.90, 3.87/1.85 | Met |
| `mapped-linker-output` | 1.12/0.59, 1.13/0.61, 1.09/0.57 | 1.11/0.55, 1.13/0.61, 1.13/0.63 | 1.19/0.64, 1.15/0.63, 1.18/0.65 | Met |
| `scratch-in-tmp` | 0.58/0.20, 0.57/0.22, 0.61/0.21 | 0.55/0.17, 0.61/0.19, 0.60/0.19 | 0.64/0.19, 0.63/0.22, 0.65/0.19 | Missed in two runs of three, by up to 0.03 |
| `package-under-fakeroot` | 1.52/0.32, 1.55/0.36, 1.63/0.32 | 1.61/0.43, 1.57/0.35, 1.49/0.34 | 1.61/0.39, 1.63/0.36, 1.60/0.41 | Missed by 0.7 |

The check passed eight, seven and seven of nine. `mapped-linker-output` meets its bar by about 0.02 s. `large-simulator` took 3.8 s in four tries of nine, and 2.4 to 2.8 s in the rest. It never took over 2.61 s at `bd990b21`, where each try had a new lab. [The cause](what-is-left-of-the-build.md#the-simulator-that-took-25-or-38-s) was found later.

### Every flow

`bench/flows_at_once.py --at-once 9 --patience 20` of `b467e440`, with its own programs and with the release's, in three alternating runs. All 54 flows ran, in `ahead shell`, each with one server.
Nine at a time disturb one another, on local disk too. No flow gave a wrong answer. One that was given up after 20 s counts as the slowest of all. Processors waited under 5 s for their host, but 62 and 27 s in the third pair.

| The median flow, times local disk's, in each run | `989d9ddd` | `b467e440` | The bar |
|---|---|---|---|
| From an empty cache | 1.88, 1.81, 1.90 | 1.50, 1.55, 1.56 | |
| After an edit | 1.82, 1.84, 1.81 | 1.32, 1.34, 1.41 | |
| After an edit, less two round trips | 1.72, 1.72, 1.67 | 1.23, 1.25, 1.29 | 1.2: missed |
| Flows whose median is over 2, less two round trips | 23 | 13 | None: missed |

Over the 47 flows that the release finishes, the median after an edit went from 1.56 to 1.33. 25 of the flows are newer than the release and guided some of the cures, so the set favours the newer programs.
The worst five after an edit are fossil (given up from an empty cache), pool (13.4), bazel (8.3), ccache (3.8) and go (3.5). Gradle was given up in one run of three.

**Five flows took longer on the share after an edit in every run than in any of the release's:** go (a median of 6.98 s for 5.03), ccache (11.01 for 9.92), expect (5.41 for 4.84), npm (4.33 for 3.97) and dune (1.30 for 1.25).
Go and npm were as much slower on local disk, which points to their neighbours. ccache's ratio rose from 2.5 to 3.8. From an empty cache, go (3.83 for 2.81), mypy (1.61 for 1.29) and scons (2.83 for 2.59) have worse ratios in every run. We did not look for causes.

Cold runs are in times local disk's, and those after an edit in seconds, on the share and on local disk.

| Flow | `989d9ddd`, cold | After an edit | `b467e440`, cold | After an edit |
|---|---|---|---|---|
| ant | 5.47, 5.76, 4.63 | 15.67/2.64, 13.64/2.42, 12.43/2.90 | 1.42, 1.27, 1.39 | 4.73/3.93, 5.01/4.07, 6.10/4.23 |
| autotools | 1.31, 1.35, 1.29 | 4.36/3.96, 4.64/4.20, 4.97/4.23 | 1.28, 1.30, 1.36 | 4.13/3.62, 4.63/4.71, 4.51/4.40 |
| bats | 3.44, 3.57, 3.32 | 4.18/1.78, 4.19/1.92, 4.35/2.04 | 1.69, 1.88, 1.84 | 2.83/1.94, 2.93/1.73, 3.05/1.74 |
| bazel | 2.50, 2.39, 2.44 | 13.54/1.20, 13.63/1.31, 14.47/1.28 | 2.44, 2.76, 2.21 | 12.51/1.51, 12.89/1.74, 14.50/1.68 |
| borg | 1.92, 1.63, 1.52 | 2.48/1.51, 2.30/1.52, 2.54/1.77 | 1.70, 1.52, 1.67 | 2.19/1.48, 2.12/1.72, 2.26/1.70 |
| cargo | given up, given up, given up | not run, not run, not run | 3.09, 2.67, 3.17 | 6.47/2.51, 6.96/3.11, 7.66/3.69 |
| ccache | 2.71, 2.67, 2.56 | 9.92/3.24, 9.64/4.12, 10.40/4.13 | 2.54, 2.68, 2.52 | 10.64/2.76, 11.01/2.89, 11.06/3.43 |
| cmake | 1.13, 1.68, 1.36 | 1.86/1.54, 2.00/1.88, 2.20/1.86 | 1.17, 1.19, 1.20 | 1.85/1.65, 2.07/1.76, 1.97/1.65 |
| coverage | 1.84, 1.66, 2.05 | 1.98/0.98, 2.03/1.15, 2.43/1.28 | 1.50, 1.39, 1.75 | 1.40/1.02, 1.73/1.22, 1.68/1.05 |
| cython | 1.19, 1.31, 1.27 | 2.18/2.00, 2.42/2.11, 2.67/2.40 | 1.11, 1.22, 1.20 | 2.31/2.23, 2.43/2.12, 2.49/2.25 |
| doxygen | 1.01, 1.51, 1.42 | 0.72/0.49, 0.82/0.72, 1.00/0.65 | 1.56, 1.71, 1.14 | 0.72/0.56, 0.79/0.65, 0.72/0.61 |
| dpkg | 1.01, 1.15, 1.16 | 6.55/5.51, 6.85/6.88, 7.64/6.75 | 1.09, 1.11, 1.01 | 6.45/6.00, 6.41/6.24, 7.18/6.82 |
| dune | 2.08, 2.03, 2.08 | 1.24/0.58, 1.27/0.52, 1.25/0.69 | 1.78, 2.23, 2.30 | 1.30/0.56, 1.41/0.54, 1.29/0.61 |
| expect | 1.20, 1.18, 1.27 | 4.70/4.41, 4.84/5.07, 5.18/5.52 | 1.07, 1.05, 1.04 | 5.26/4.45, 5.54/4.53, 5.41/4.96 |
| fakeroot | 32.07, 27.41, 26.91 | given up, given up, given up | 2.63, 2.53, 2.71 | 1.48/0.53, 1.55/0.59, 1.53/0.64 |
| filters | 3.13, 2.80, 3.35 | 4.36/1.18, 4.63/1.25, 5.62/1.44 | 2.87, 2.86, 3.30 | 3.01/1.27, 3.44/1.40, 3.83/1.27 |
| fortran | 1.19, 1.50, 1.60 | 0.54/0.35, 0.56/0.35, 0.62/0.39 | 1.87, 1.80, 1.54 | 0.56/0.40, 0.58/0.38, 0.59/0.36 |
| fossil | given up, given up, given up | not run, not run, not run | given up, given up, given up | not run, not run, not run |
| fpga | 1.51, 1.48, 1.42 | 5.21/4.85, 6.03/4.95, 6.34/6.23 | 1.31, 1.27, 1.06 | 5.09/5.17, 5.41/5.16, 5.62/5.39 |
| ghdl | 1.26, 1.39, 1.28 | 0.93/0.77, 0.93/0.80, 1.03/0.82 | 1.45, 1.38, 1.44 | 0.88/0.71, 1.04/0.82, 1.00/0.71 |
| git | 4.27, 2.90, 3.13 | 1.56/0.82, 1.59/0.83, 1.83/0.86 | 2.65, 2.45, 2.14 | 1.03/0.95, 1.03/0.84, 1.31/1.01 |
| gnat | 0.94, 1.48, 1.28 | 0.56/0.40, 0.60/0.45, 0.66/0.54 | 1.45, 1.52, 1.25 | 0.57/0.43, 0.61/0.46, 0.54/0.41 |
| go | 2.81, 3.21, 2.18 | 5.03/1.40, 4.88/1.43, 5.16/1.54 | 3.83, 3.72, 4.02 | 6.98/1.82, 6.51/2.21, 7.73/2.23 |
| gradle | given up, given up, given up | not run, not run, not run | 1.94, 1.85, given up | 7.76/2.69, 8.09/3.11, not run |
| iverilog | 1.30, 1.44, 1.23 | 1.41/0.81, 0.98/0.82, 0.96/0.79 | 1.23, 1.27, 1.39 | 0.86/0.60, 0.98/0.84, 1.00/0.83 |
| latex | 1.68, 1.29, 1.03 | 1.28/1.06, 1.42/0.94, 1.48/1.16 | 1.08, 1.07, 1.01 | 1.03/1.06, 1.06/1.01, 1.23/1.27 |
| mercurial | 1.73, 1.86, 1.53 | 2.88/2.12, 2.70/1.97, 3.23/2.32 | 1.33, 1.38, 1.30 | 2.00/2.01, 2.22/2.04, 2.25/2.13 |
| meson | 4.19, 3.19, 3.97 | 7.82/1.80, 8.54/2.17, 9.87/2.38 | 2.37, 2.36, 2.46 | 4.42/1.79, 5.35/2.02, 5.57/1.98 |
| model | given up, given up, given up | not run, not run, not run | 0.98, 1.44, 1.11 | 6.21/5.31, 9.47/6.25, 7.51/5.82 |
| mypy | 1.29, 1.40, 1.24 | 2.63/1.56, 2.50/1.53, 3.00/1.89 | 1.61, 1.57, 1.62 | 2.35/1.91, 2.79/2.06, 2.51/1.74 |
| ngspice | 3.15, 3.35, 2.85 | 3.88/1.25, 3.98/1.38, 4.33/1.45 | 1.49, 1.60, 1.36 | 1.47/1.35, 1.52/1.39, 1.71/1.35 |
| npm | 1.38, 1.40, 1.31 | 3.66/2.70, 4.11/2.72, 3.97/3.29 | 1.43, 1.31, 1.37 | 4.33/3.43, 4.29/3.33, 4.63/3.56 |
| parallel | 1.34, 1.52, 1.48 | 1.41/0.97, 2.14/1.09, 1.68/1.17 | 1.39, 1.36, 1.57 | 1.51/1.03, 1.63/1.21, 1.71/1.16 |
| pascal | 1.16, 2.41, 2.72 | 0.50/0.17, 0.51/0.21, 0.52/0.24 | 1.84, 2.23, 1.70 | 0.45/0.21, 0.40/0.22, 0.48/0.21 |
| pip | 1.17, 1.12, 1.17 | 3.62/3.19, 3.66/3.01, 4.20/3.39 | 1.12, 1.19, 1.14 | 3.79/3.17, 3.90/3.52, 3.78/3.26 |
| pool | 15.47, 13.27, 11.82 | 5.14/0.40, 5.32/0.41, 5.54/0.44 | 8.20, 8.10, 12.15 | 5.41/0.34, 5.48/0.41, 5.29/0.60 |
| pools | 2.20, 1.78, 2.66 | 4.05/1.96, 4.02/1.94, 6.27/2.43 | 1.61, 1.39, 1.59 | 3.06/1.93, 3.51/1.71, 3.47/1.95 |
| prove | 1.20, 1.15, 1.05 | 3.31/2.88, 3.61/3.16, 4.11/3.56 | 0.99, 1.08, 1.09 | 3.29/2.99, 3.37/3.21, 3.49/3.12 |
| pytest | 1.43, 1.44, 1.21 | 2.03/1.36, 1.97/1.66, 2.48/1.94 | 1.32, 1.27, 1.49 | 2.30/1.28, 2.34/1.49, 2.30/1.57 |
| qflow | 1.91, 1.61, 1.74 | 5.88/3.44, 5.94/3.74, 6.11/3.60 | 1.34, 1.66, 1.73 | 4.75/3.59, 5.69/3.39, 5.57/4.03 |
| quilt | given up, given up, given up | not run, not run, not run | 1.48, 1.44, 1.47 | 5.46/4.14, 6.18/4.82, 6.06/4.67 |
| rake | 1.57, 1.69, 1.69 | 2.19/1.44, 2.40/1.54, 3.22/1.78 | 1.41, 1.23, 1.26 | 1.75/1.39, 1.81/1.57, 1.89/1.43 |
| redis | 10.33, 9.18, 8.89 | 10.72/0.98, 10.90/1.14, 11.25/1.38 | 1.99, 1.84, 1.90 | 1.87/1.11, 1.92/1.12, 1.94/1.13 |
| release | 2.70, 2.73, 3.24 | 0.90/0.39, 0.99/0.35, 1.19/0.48 | 2.42, 2.36, 3.11 | 0.59/0.30, 0.61/0.34, 0.64/0.33 |
| rpm | 3.08, 3.34, 3.05 | 2.51/0.76, 2.43/0.78, 2.81/1.11 | 2.18, 2.23, 2.17 | 1.68/0.77, 1.69/0.82, 1.69/0.79 |
| scons | 2.59, 2.68, 2.42 | 10.74/3.09, 11.01/3.21, 11.28/3.27 | 3.07, 2.70, 2.83 | 10.92/3.66, 10.74/3.92, 11.12/3.91 |
| snakemake | 6.20, 6.30, 4.92 | 6.43/1.18, 6.81/1.38, 8.37/1.71 | 2.91, 2.73, 3.35 | 4.25/1.25, 4.48/1.38, 4.19/1.37 |
| sphinx | 1.31, 1.37, 1.56 | 1.92/1.85, 2.56/1.94, 3.02/2.65 | 1.62, 1.58, 1.54 | 1.93/1.96, 2.24/2.12, 2.06/1.87 |
| sqlite | given up, given up, given up | not run, not run, not run | 0.38, 0.33, 0.30 | 0.53/1.33, 0.67/1.61, 0.56/1.53 |
| subversion | 1.71, 1.83, 1.50 | 0.95/0.78, 1.01/0.81, 1.17/1.05 | 1.44, 1.70, 1.82 | 0.94/0.78, 0.99/0.89, 0.99/0.70 |
| tcsh | 4.20, 3.91, 3.50 | 4.55/1.39, 4.61/1.50, 5.07/1.64 | 2.09, 1.99, 1.96 | 2.62/1.39, 3.04/1.64, 2.99/1.48 |
| tidy | 1.03, 1.30, 1.23 | 0.98/0.81, 1.06/0.91, 1.21/1.07 | 1.20, 1.28, 1.20 | 0.97/0.83, 1.10/0.91, 1.00/0.96 |
| timing | 1.09, 1.11, 1.04 | 2.38/2.29, 2.57/2.33, 2.76/3.02 | 1.07, 1.13, 0.92 | 2.41/2.31, 2.44/2.51, 2.47/2.50 |
| verilator | 1.15, 1.06, 1.03 | 8.40/7.71, 8.82/8.24, 9.09/8.73 | 1.13, 1.15, 1.15 | 7.75/8.68, 8.92/9.74, 9.36/10.21 |

### A failure at peak

`bench/peak_failover.py BIN FAULT --rate 272533 --threads 8` at `b467e440`, three times, with eight cores for each server. The release was not run. The rate is 70% of the 389,000 a second that the servers confirmed in one run that offered 1,000,000.
Before the fault, the slowest batch took 0.34 to 0.41 s. Times are in seconds.

| Fault | Stall (bar 0.5) | Under a quarter of the rate | Slowest batch (bar 1.5) | Backlog lasts (bar 3) |
|---|---|---|---|---|
| `kill` | 0.49, 0.48, 0.47 | 0.60, 0.55, 0.55 | 1.12, **1.60**, 1.28 | 1.15, 2.10, 1.45 |
| `pause` | **0.57, 0.62, 0.58** | 0.70, 0.65, 0.70 | **1.73**, 1.50, 1.47 | 2.25, 2.00, 1.75 |
| `cut` | **0.60, 0.63, 0.61** | 0.75, 0.75, 0.65 | **1.63**, 1.36, **1.66** | 2.00, 1.60, 2.05 |
| `slow-disk` | 0.02, 0.02, 0.02 | 0.05, 0.10, 0.10 | 0.42, 0.43, 0.42 | 0, 0, 0 |

Two more ran once each, at `b467e440` alone:

- `bench/refill.py` filled a wiped server with 3 GiB in 4.0 s, or 760 MiB/s. That took 5.25 s of its processors, and 3.68 and 3.12 s of its peers', which is 5.9 times one hashing.
- The acceptance check of the plain mount held. `rm -r` of 50 files took 3.50 s, a cold `grep -r` of 100 directories 0.97, a first `git status` 0.34, a `git commit` 2.51, and `svn status` 1.68.

We did not time a failure under the load of builds, `slow-disk-with-etcd`, or a virtual machine's default settings.

## Release 0.4.0

`2deed0f4` against the previous release, `989d9ddd`, and the baseline, `bba6160`, on one machine of 32 cores that ran nothing else (a virtual one, AMD EPYC), over 60 ms. The later fixes, from `43164f10` on, were not timed.
The two releases took turns, eight each: the builds in the first, third and fifth, the flows in the second, fourth and sixth, and single runs in the last two. `bba6160` ran at the end of the previous release's turns of builds, and the nine scripts at the end of the new one's.
The benchmarks were those of `2deed0f4` throughout. Each pair is seconds on the share and on local disk.

**The host was busy for the first six turns.** These are the seconds that the processors together waited for it. Nothing was skipped, and no build, script or flow gave a wrong answer or failed, except by being given up.

| Turn | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| The first of each pair: `989d9ddd`, but the single runs of the flows in turns 7 and 8 | 281 | 207 | 175 | 109 | 188 | 52 | 0.6 | 1.2 |
| The second: `2deed0f4` | 98 | 296 | 82 | 56 | 62 | 137 | 2.8 | 0.1 |

The builds of `989d9ddd` and `bba6160` had the busier host, even allowing for their longer turns, which favours `2deed0f4`.

### The build of 0.4.0

The acceptance check's `build_speed.py --rounds 1`, without and with `--output terminal`, over 1 Gbit/s with three servers. A virtual machine's defaults are `AHEAD_VM=1`.

|  | From an empty cache | Full | Incremental | No-op | Full, while a colleague edits |
|---|---|---|---|---|---|
| `989d9ddd`, `ahead shell` | 8.32/5.51, 5.25/3.79, 6.11/4.20 | 7.28/5.34, 5.11/3.89, 5.63/4.46 | 3.00/2.48, 2.54/2.12, 2.93/2.44 | 0.82/0.77, 0.69/0.59, 0.79/0.72 | 6.63/4.15, 5.28/3.67, 6.45/4.79 |
| `2deed0f4`, `ahead shell` | 5.18/4.03, 5.33/4.22, 4.99/3.61 | 4.99/3.70, 5.72/4.36, 5.08/3.72 | 2.25/2.05, 2.82/2.49, 2.39/2.22 | 0.63/0.58, 0.76/0.71, 0.63/0.58 | 5.20/3.98, 5.99/4.58, 5.12/9.34 |
| `bba6160`, `ahead run` | 10.12/5.17, 8.82/4.18, 8.86/3.95 | 11.71/5.94, 10.05/4.72, 7.96/3.72 | 3.99/2.48, 3.74/2.44, 3.16/1.99 | 0.90/0.67, 0.98/0.72, 0.82/0.58 | 17.95/4.14, 18.94/4.86, 17.18/3.82 |
| `989d9ddd`, `ahead run` | 17.39/4.30, 15.13/3.69, 19.19/4.26 | 16.86/4.14, 16.05/6.82, 17.30/4.80 | 4.33/2.19, 6.27/3.57, 4.88/2.52 | 0.68/0.55, 0.82/0.63, 0.92/0.89 | 19.65/4.09, 18.21/4.14, 22.78/5.17 |
| `2deed0f4`, `ahead run` | 12.19/3.87, 8.13/3.85, 8.27/3.84 | 7.91/3.89, 8.06/3.88, 8.31/3.80 | 3.45/2.07, 3.45/3.67, 3.60/2.04 | 0.66/0.62, 0.67/0.59, 0.64/0.64 | 10.68/3.85, 10.73/4.24, 10.43/3.94 |
| `2deed0f4`, `ahead run`, a virtual machine's defaults | 7.52/3.95 | 7.51/3.78 | 3.93/2.11 | 1.03/0.62 | 8.82/3.89 |

The same in times local disk's, with the median:

|  | From an empty cache | Full | Incremental | No-op | Full, while a colleague edits |
|---|---|---|---|---|---|
| `989d9ddd`, `ahead shell` | 1.51, 1.39, 1.45: **1.45** | 1.36, 1.31, 1.26: **1.31** | 1.21, 1.20, 1.20: **1.20** | 1.06, 1.17, 1.10: **1.10** | 1.60, 1.44, 1.35: **1.44** |
| `2deed0f4`, `ahead shell` | 1.29, 1.26, 1.38: **1.29** | 1.35, 1.31, 1.37: **1.35** | 1.10, 1.13, 1.08: **1.10** | 1.09, 1.07, 1.09: **1.09** | 1.31, 1.31, 0.55: **1.31** |
| `bba6160`, `ahead run` | 1.96, 2.11, 2.24: **2.11** | 1.97, 2.13, 2.14: **2.13** | 1.61, 1.53, 1.59: **1.59** | 1.34, 1.36, 1.41: **1.36** | 4.34, 3.90, 4.50: **4.34** |
| `989d9ddd`, `ahead run` | 4.04, 4.10, 4.50: **4.10** | 4.07, 2.35, 3.60: **3.60** | 1.98, 1.76, 1.94: **1.94** | 1.24, 1.30, 1.03: **1.24** | 4.80, 4.40, 4.41: **4.41** |
| `2deed0f4`, `ahead run` | 3.15, 2.11, 2.15: **2.15** | 2.03, 2.08, 2.19: **2.08** | 1.67, 0.94, 1.76: **1.67** | 1.06, 1.14, 1.00: **1.06** | 2.77, 2.53, 2.65: **2.65** |
| `2deed0f4`, `ahead run`, a virtual machine's defaults | 1.90 | 1.99 | 1.86 | 1.66 | 2.27 |

| The bar, and the median against it | From an empty cache | Full | Incremental | No-op | Full, while a colleague edits |
|---|---|---|---|---|---|
| `ahead shell` | 1.15; missed by 0.43 s | 1.05; missed by 1.02 s | 1.05; met by 0.02 s | 0.9; met by 0.01 s | 1.3; met by 0.09 s |
| `ahead run` | 1.7; missed by 1.62 s | 1.6; missed by 1.73 s | 1.4; missed by 0.43 s | 0.9; met by 0.02 s | 2.0; missed by 2.43 s |

**Under `ahead run` the cold, full and contended builds take about half the previous release's time.** Each run beats its best, in seconds and in ratios. The incremental and no-op builds do so in seconds only.
**In `ahead shell` we claim no gain,** since every range of seconds overlaps the previous release's. The full build's ratio is 1.35 for 1.31, within the old range.
Against `bba6160`, only the no-op and contended builds gain in both ways. The incremental build's median ratio, 1.67, is above that commit's worst, though its seconds are not.

One cold build under `ahead run` took 12.19 s, about 4 s more than the others, like [two earlier stalls](#earlier-commits-of-040). We do not know why. Local disk stalled too: the ratios 0.55, 0.94 and 2.35 come of that.
Three of the four bars that are met are met by 0.02 s or less. The contended build under `ahead run` misses by more than at `c543ec23`, 2.43 s for 1.62, on another machine.
With a virtual machine's defaults the five builds miss their bars by 0.69, 1.34, 0.86, 0.35 and 0.92 s. That run had a quiet host.

### The scripts of 0.4.0

The check's `tools.py`, three times, with `2deed0f4` alone.

| Script | First run | Second | Third | The bar |
|---|---|---|---|---|
| `own-tcp-connection` | 0.19/0.16, 0.21/0.16, 0.16/0.15 | 0.15/0.13, 0.21/0.20, 0.20/0.17 | 0.17/0.14, 0.15/0.11, 0.16/0.13 | Met |
| `readonly-shared-mapping` | 0.44/0.19, 0.42/0.20, 0.41/0.19 | 0.37/0.16, 0.40/0.16, 0.38/0.18 | 0.40/0.20, 0.39/0.19, 0.41/0.18 | Met |
| `sqlite-wal-regression` | 0.24/0.08, 0.28/0.08, 0.23/0.08 | 0.21/0.06, 0.21/0.05, 0.32/0.05 | 0.21/0.06, 0.21/0.05, 0.21/0.05 | Met |
| `cpu-time-limit` | 0.42/0.18, 0.34/0.17, 0.34/0.17 | 0.41/0.15, 0.35/0.16, 0.33/0.15 | 0.43/0.18, 0.36/0.16, 0.35/0.17 | Met |
| `merged-coverage` | 1.07/1.15, 1.25/0.88, 1.13/0.87 | 1.13/0.86, 1.09/0.83, 1.06/0.88 | 1.05/0.79, 1.02/0.84, 1.09/0.78 | Met |
| `large-simulator` | 1.69/1.79, 1.90/1.63, 1.80/1.58 | 1.95/1.93, 2.47/2.29, 2.36/2.05 | 2.33/2.17, 2.18/2.06, 2.34/2.00 | Met |
| `mapped-linker-output` | 1.08/0.53, 1.16/0.56, 1.13/0.58 | 1.17/0.58, 1.22/0.61, 1.17/0.66 | 1.12/0.60, 1.13/0.62, 1.09/0.58 | Missed in two runs of three, by up to 0.06 |
| `scratch-in-tmp` | 0.68/0.22, 0.69/0.25, 0.67/0.24 | 0.59/0.20, 0.58/0.19, 0.58/0.19 | 0.60/0.22, 0.60/0.21, 0.62/0.22 | Met |
| `package-under-fakeroot` | 1.64/0.45, 1.66/0.41, 1.71/0.42 | 1.67/0.41, 1.73/0.47, 1.58/0.39 | 1.63/0.35, 1.74/0.37, 1.60/0.46 | Missed by 0.76 to 0.81 |

The check passed seven, seven and eight of nine. `mapped-linker-output` met its bar at `c543ec23`, and now misses it in two runs, though its median on the share is the same 1.13 s. `scratch-in-tmp` met its bar with nothing to spare in the first run.
`readonly-shared-mapping` takes 0.40 s for that commit's 0.25, and 0.19 for 0.08 on local disk. `large-simulator` no longer has tries of 3.8 s. Those commits did not alternate.

### The flows of 0.4.0

`bench/flows_at_once.py --at-once 9 --patience 20`. There are now 55 flows, since `futures` is new. One that did not finish counts as the slowest of all. Many of the flows guided the cures, so the set favours the newer programs.

| The median flow, times local disk's, in each run | `989d9ddd` | `2deed0f4` | `2deed0f4`, a virtual machine's defaults | `2deed0f4`, 80 ms |
|---|---|---|---|---|
| From an empty cache | 1.85, 1.81, 1.77 | 1.54, 1.46, 1.47 | 1.59 | 1.57 |
| After an edit | 1.89, 1.75, 2.01 | 1.39, 1.52, 1.39 | 1.53 | 1.49 |
| After an edit, less two round trips (bar 1.2) | 1.76, 1.64, 1.87 | 1.33, 1.45, 1.31 | 1.33 | 1.36 |
| Flows whose median is over 2 after an edit, less two round trips (bar: none) | 24 | 11 | 15 | 12 |

**The median flow gains beyond the old range,** in seconds too. After an edit its seconds on the share were 3.27, 2.60 and 2.49, against 4.14, 3.93 and 4.04. From an empty cache they were 3.76, 3.06 and 2.80, against 4.29, 4.57 and 4.19.
**Both bars are missed:** the median by 0.13, and the worst by eleven flows. Those are, less two round trips, fakeroot 2.08, ccache and filters 2.21, cargo 2.26, bazel 2.39, rpm 2.71, go 2.73, futures 4.09, pool 5.34, and fossil and gradle, which were given up.
The median after an edit, 1.39, is above the 1.34 of `b467e440` on a quieter host. Gradle was given up in two runs, against one at that commit. Autotools was given up once with each release.

**Four flows took longer on the share after an edit in every run than in any of the previous release's:** pip (a median of 4.57 s for 4.04), cmake (2.36 for 2.18), expect (5.91 for 5.43) and ghdl (1.11 for 0.99). Only pip's ratio is also worse in every run, 1.22 for 1.06.
From an empty cache, fortran (1.69 for 1.50), sphinx (1.42 for 1.28) and verilator (1.33 for 1.03) have worse ratios in every run. We did not look for causes.

With a virtual machine's defaults, bazel, ccache, go and meson were given up as well as fossil, and scons took 17.77 s after an edit. The previous release was not run that way, or at 80 ms.

| Flow | `989d9ddd`, cold | After an edit | `2deed0f4`, cold | After an edit |
|---|---|---|---|---|
| ant | given up, 18.38/3.01, 19.92/3.35 | not run, 18.35/3.01, 16.20/2.93 | 4.34/3.48, 4.49/2.71, 6.13/3.32 | 5.55/3.98, 5.06/2.96, 8.26/4.65 |
| autotools | given up, 17.53/12.62, 16.85/13.68 | not run, 4.77/4.37, 4.75/4.47 | 18.34/14.46, 15.96/13.32, given up | 5.45/5.15, 4.45/4.00, not run |
| bats | 4.36/1.42, 4.91/1.32, 4.94/1.38 | 4.76/1.71, 3.93/2.02, 4.33/2.06 | 2.78/2.16, 2.21/1.55, 2.46/2.02 | 4.01/2.07, 2.88/1.35, 3.10/2.36 |
| bazel | 18.37/9.07, 13.33/5.42, 13.71/6.05 | 14.51/2.34, 13.42/1.10, 14.07/1.39 | 8.55/5.61, 7.24/5.53, 11.02/6.35 | 3.68/2.49, 6.05/2.10, 8.26/3.41 |
| borg | 3.69/2.40, 3.61/2.49, 4.02/2.56 | 2.53/2.00, 2.06/1.68, 2.32/1.83 | 4.35/2.50, 3.49/2.25, 3.77/2.76 | 2.70/2.23, 2.38/2.18, 2.35/1.89 |
| cargo | given up, given up, given up | not run, not run, not run | 13.74/5.56, 12.89/4.27, 18.58/5.64 | 7.39/3.09, 5.97/2.67, 7.25/3.16 |
| ccache | 10.14/3.91, 9.77/3.57, 9.35/3.77 | 11.41/3.10, 9.44/3.84, 10.54/4.06 | 8.84/4.35, 7.79/3.51, 8.19/4.04 | 8.54/3.81, 7.46/3.11, 8.05/4.20 |
| cmake | 2.67/2.11, 2.43/2.04, 2.88/2.16 | 2.21/1.77, 2.12/1.96, 2.18/1.79 | 3.30/2.46, 2.56/2.17, 2.80/2.75 | 2.38/1.89, 2.25/1.95, 2.36/1.92 |
| coverage | 2.70/1.48, 2.60/1.71, 2.50/1.72 | 2.16/1.15, 1.89/1.08, 2.37/1.17 | 2.73/1.65, 2.20/1.63, 2.48/1.60 | 2.39/2.01, 1.95/1.17, 1.72/1.13 |
| cython | 2.80/2.75, 2.57/2.02, 3.02/2.36 | 2.74/2.20, 2.20/2.17, 2.41/2.40 | 3.55/2.74, 3.27/2.66, 2.84/2.63 | 3.42/2.89, 2.60/2.57, 2.86/2.42 |
| doxygen | 0.95/1.01, 0.90/0.61, 1.07/0.63 | 0.86/0.61, 0.69/0.50, 0.98/0.79 | 1.31/1.03, 1.03/0.94, 0.88/0.68 | 1.07/0.91, 0.88/0.58, 0.81/0.58 |
| dpkg | 7.65/7.55, 7.37/6.68, 7.53/6.42 | 7.28/6.41, 7.08/6.45, 7.53/6.54 | 7.50/7.25, 6.71/6.30, 8.05/7.93 | 8.56/7.65, 6.69/6.38, 6.94/7.20 |
| dune | 1.89/1.02, 1.76/1.06, 2.16/1.00 | 1.44/0.70, 1.24/0.63, 1.43/0.63 | 3.97/1.47, 1.95/1.16, 2.18/0.89 | 2.79/1.22, 1.57/0.73, 1.42/0.72 |
| expect | 5.37/5.24, 5.21/4.84, 5.50/4.88 | 5.59/4.74, 4.72/4.96, 5.43/5.02 | 6.04/5.45, 5.44/4.50, 6.16/5.41 | 6.59/5.50, 5.83/4.40, 5.91/5.22 |
| fakeroot | 19.08/0.61, 18.53/0.65, 18.72/0.67 | given up, given up, given up | 2.55/0.90, 1.63/0.84, 1.69/0.66 | 2.92/1.19, 1.62/0.72, 1.57/0.72 |
| filters | 5.04/1.58, 4.57/1.29, 4.80/1.52 | 5.14/1.40, 3.82/1.21, 4.14/1.20 | 5.77/1.86, 3.59/1.63, 3.66/1.55 | 4.86/1.63, 3.48/1.52, 3.11/1.57 |
| fortran | 0.61/0.65, 0.63/0.41, 0.60/0.40 | 0.60/0.42, 0.54/0.34, 0.73/0.39 | 0.91/0.57, 0.66/0.39, 0.63/0.36 | 1.21/0.81, 0.80/0.39, 0.66/0.36 |
| fossil | given up, given up, given up | not run, not run, not run | given up, given up, given up | not run, not run, not run |
| fpga | 6.20/5.24, 6.08/4.48, 6.73/4.91 | 7.15/6.23, 5.84/4.43, 5.99/5.43 | 6.77/5.28, 5.01/5.03, 6.29/6.78 | 7.80/6.51, 6.68/5.26, 6.63/6.62 |
| futures | 4.28/0.60, 3.84/0.49, 4.19/0.53 | 4.36/0.54, 3.99/0.43, 4.39/0.53 | 3.76/1.35, 2.06/0.66, 2.30/0.53 | 4.01/0.81, 2.33/0.54, 2.11/0.56 |
| ghdl | 1.12/0.88, 0.94/0.71, 1.10/0.79 | 1.09/0.85, 0.92/0.72, 0.99/0.80 | 1.47/1.23, 1.12/0.73, 1.13/0.78 | 1.49/1.03, 1.11/0.93, 1.11/0.80 |
| git | 1.60/0.42, 1.50/0.43, 1.41/0.44 | 1.74/0.92, 1.58/0.79, 1.65/0.82 | 1.37/0.78, 1.37/0.68, 1.12/0.48 | 1.82/1.06, 1.48/0.87, 1.31/0.89 |
| gnat | 0.92/0.95, 0.73/0.51, 0.80/0.55 | 0.70/0.49, 0.60/0.38, 0.61/0.43 | 1.22/0.83, 0.83/0.57, 0.80/0.60 | 0.97/0.70, 0.68/0.50, 0.62/0.49 |
| go | 14.94/4.49, 6.59/2.58, 8.72/3.07 | 7.94/1.88, 6.07/1.69, 5.82/1.40 | 10.26/3.18, 8.58/3.56, 13.09/3.60 | 6.06/2.77, 6.83/2.01, 9.70/3.51 |
| gradle | given up, given up, given up | not run, not run, not run | given up, 17.78/8.66, given up | not run, 7.19/1.91, not run |
| iverilog | 1.12/0.91, 0.96/0.68, 0.96/0.73 | 0.98/0.84, 0.83/0.64, 1.50/0.79 | 1.53/0.95, 1.05/0.88, 1.07/0.84 | 1.26/1.04, 0.97/0.76, 1.04/0.76 |
| latex | 1.95/2.31, 1.61/1.40, 2.45/1.60 | 1.67/1.22, 1.27/1.17, 1.36/1.00 | 2.53/2.33, 3.06/2.22, 2.05/1.82 | 2.02/1.80, 1.58/1.35, 1.27/0.99 |
| mercurial | 3.51/2.16, 3.51/1.94, 3.28/1.85 | 3.01/2.29, 3.53/2.50, 3.08/2.06 | 3.97/2.68, 2.88/2.57, 2.78/2.35 | 2.74/2.53, 2.47/2.43, 2.29/2.24 |
| meson | 12.96/2.78, 14.19/2.38, 8.86/2.64 | 12.67/2.39, 12.62/3.06, 10.10/1.81 | 6.95/3.75, 5.74/2.90, 5.28/2.59 | 5.99/3.27, 4.60/2.53, 4.02/2.24 |
| model | given up, given up, given up | not run, not run, not run | 16.81/8.81, 11.22/7.77, 9.70/6.58 | 9.50/8.32, 9.28/7.27, 6.50/6.94 |
| mypy | 4.27/3.43, 3.72/2.63, 3.22/2.68 | 2.56/1.74, 2.18/1.73, 2.46/1.30 | 5.05/3.98, 4.55/3.45, 3.81/3.04 | 4.14/2.45, 2.77/2.13, 2.56/1.97 |
| ngspice | 4.25/1.48, 3.96/1.24, 3.95/1.42 | 3.96/1.44, 3.96/1.25, 4.01/1.27 | 2.25/2.04, 2.24/1.39, 1.94/1.20 | 2.11/1.69, 2.00/1.57, 1.63/1.48 |
| npm | 7.18/5.34, 3.99/2.43, 4.35/3.18 | 4.73/4.86, 3.93/2.41, 3.46/2.79 | 3.79/2.54, 3.80/2.94, 5.20/3.09 | 4.83/2.87, 4.06/2.43, 5.86/3.84 |
| parallel | 1.96/1.37, 1.71/1.18, 1.83/1.24 | 1.62/1.15, 1.46/0.98, 1.44/1.01 | 2.29/2.14, 2.42/1.29, 1.71/1.46 | 2.10/1.68, 2.07/1.27, 1.43/1.41 |
| pascal | 0.43/0.30, 0.46/0.23, 0.40/0.23 | 0.48/0.22, 0.43/0.17, 0.50/0.18 | 0.53/0.32, 0.43/0.25, 0.50/0.23 | 0.64/0.31, 0.55/0.26, 0.39/0.23 |
| pip | 10.36/7.92, 7.87/9.11, 9.75/8.37 | 4.14/4.12, 3.47/3.03, 4.04/3.81 | 11.41/9.57, 9.91/7.97, 10.68/10.31 | 5.54/4.51, 4.57/3.75, 4.49/3.92 |
| pool | 5.05/0.41, 5.40/0.38, 5.11/0.37 | 5.52/0.40, 6.07/0.74, 4.96/0.37 | 3.35/0.55, 2.91/0.49, 2.42/0.67 | 3.93/0.93, 2.47/0.44, 2.46/0.39 |
| pools | 4.07/1.58, 5.78/2.25, 3.79/1.95 | 3.81/1.64, 3.13/1.57, 4.67/1.89 | 4.53/1.77, 3.68/1.88, 3.27/1.82 | 3.27/1.71, 3.20/1.80, 2.80/1.70 |
| prove | 4.29/3.44, 5.27/4.23, 3.90/3.22 | 4.08/3.38, 4.38/4.06, 3.57/3.19 | 5.91/4.98, 4.11/4.17, 3.90/3.64 | 4.42/4.10, 3.98/3.59, 3.47/3.29 |
| pytest | 3.03/1.51, 3.86/2.60, 2.15/1.48 | 2.41/1.50, 3.30/2.25, 2.03/1.55 | 4.66/2.37, 2.54/2.46, 2.31/2.02 | 3.50/2.55, 2.77/1.83, 2.41/1.75 |
| qflow | 7.84/4.63, 6.90/3.57, 6.76/3.43 | 5.95/3.52, 5.98/3.72, 6.22/3.86 | 6.21/3.50, 5.24/3.58, 7.02/4.97 | 5.81/4.05, 4.99/3.24, 5.75/4.21 |
| quilt | given up, given up, given up | not run, not run, not run | 7.51/6.82, 8.21/5.80, 6.99/4.77 | 6.04/4.85, 5.93/4.91, 5.90/4.32 |
| rake | 2.52/1.58, 3.41/1.95, 2.43/1.45 | 2.41/1.60, 2.10/1.59, 2.86/1.69 | 2.56/2.03, 2.10/1.60, 1.90/1.53 | 2.47/1.86, 2.07/1.68, 1.90/1.55 |
| redis | 11.07/1.17, 11.13/1.83, 11.37/1.11 | 10.95/1.07, 10.50/1.07, 10.77/1.38 | 2.96/1.72, 2.39/1.36, 2.11/1.18 | 2.55/1.73, 2.37/1.32, 2.06/1.18 |
| release | 1.32/0.41, 1.19/0.37, 1.17/0.68 | 0.97/0.35, 0.94/0.33, 0.99/0.34 | 1.36/0.47, 1.23/0.47, 1.15/0.40 | 0.85/0.39, 0.67/0.36, 0.63/0.35 |
| rpm | 2.88/0.98, 2.88/1.05, 3.24/1.01 | 2.50/0.76, 2.30/0.74, 2.43/0.74 | 2.32/1.31, 2.16/1.00, 1.79/0.82 | 2.83/1.00, 1.55/0.94, 2.66/0.77 |
| scons | 10.85/4.87, 9.18/3.79, 9.19/3.93 | 12.20/4.38, 11.80/3.90, 11.17/3.36 | 9.12/3.74, 8.78/3.49, 9.28/4.02 | 9.75/4.94, 9.49/4.13, 11.88/5.99 |
| snakemake | 7.55/1.73, 9.41/1.55, 9.00/1.84 | 8.86/1.24, 8.01/1.28, 8.12/1.63 | 2.89/1.72, 2.78/1.66, 2.69/1.39 | 2.77/1.84, 2.66/1.77, 2.49/1.39 |
| sphinx | 2.78/2.56, 2.67/2.09, 2.93/2.25 | 1.96/1.87, 2.14/1.85, 2.92/2.19 | 3.42/2.29, 3.34/2.35, 2.88/2.09 | 2.65/2.45, 2.40/2.25, 2.40/2.10 |
| sqlite | given up, given up, given up | not run, not run, not run | 0.53/3.03, 0.55/1.45, 0.71/1.93 | 0.58/1.73, 0.56/1.51, 0.65/2.07 |
| subversion | 2.22/1.22, 2.25/1.49, 2.83/1.35 | 0.97/0.80, 1.01/0.82, 1.18/0.95 | 2.53/1.64, 2.30/1.50, 2.27/1.67 | 1.11/0.88, 1.00/0.77, 0.94/0.89 |
| tcsh | 5.75/1.51, 5.66/1.38, 6.00/1.50 | 4.75/1.41, 4.66/1.42, 4.70/1.65 | 3.18/1.66, 3.23/1.58, 2.82/1.47 | 3.13/1.64, 2.94/1.64, 2.77/1.61 |
| tidy | 1.12/0.92, 1.00/0.80, 1.13/0.93 | 1.02/0.84, 0.98/0.84, 1.23/0.91 | 1.17/1.03, 1.25/1.01, 1.04/0.87 | 1.08/0.97, 1.12/1.01, 0.98/0.91 |
| timing | 2.56/2.58, 2.91/2.56, 3.70/3.09 | 2.49/2.34, 2.60/2.38, 2.83/2.83 | 3.25/3.32, 2.90/3.09, 2.61/2.75 | 2.48/2.59, 2.55/2.55, 2.40/2.39 |
| verilator | 11.82/11.48, 10.58/9.78, 9.93/9.94 | 9.69/10.68, 9.45/8.63, 9.36/8.70 | 12.27/9.21, 10.43/9.24, 15.51/11.42 | 10.30/10.26, 8.31/8.67, 10.86/11.44 |

`2deed0f4` ran once with `--set 'clock_keeps_running = false'`, and once with `--rtt 80ms`:

| Flow | A virtual machine's defaults, cold | After an edit | 80 ms, cold | After an edit |
|---|---|---|---|---|
| ant | 4.25/2.59 | 3.87/2.82 | 4.17/2.67 | 4.76/3.11 |
| autotools | 15.42/11.99 | 4.30/3.57 | 15.72/14.20 | 4.56/4.13 |
| bats | 2.10/1.19 | 2.45/1.28 | 2.15/1.59 | 2.49/1.22 |
| bazel | given up | not run | 7.94/5.24 | 5.53/2.17 |
| borg | 3.14/1.77 | 2.64/1.70 | 3.16/2.05 | 2.35/1.66 |
| cargo | 11.57/3.61 | 5.96/2.24 | 11.99/4.76 | 6.22/2.61 |
| ccache | given up | not run | 8.39/3.63 | 7.64/3.22 |
| cmake | 2.29/1.72 | 1.72/1.60 | 2.37/1.94 | 2.04/1.53 |
| coverage | 1.96/1.28 | 1.42/0.99 | 1.95/1.56 | 1.58/1.07 |
| cython | 2.55/2.31 | 2.48/2.01 | 2.88/2.28 | 2.26/2.16 |
| doxygen | 0.93/0.59 | 0.96/0.59 | 0.88/0.84 | 0.79/0.81 |
| dpkg | 6.30/5.95 | 6.67/5.44 | 6.68/6.19 | 6.24/6.42 |
| dune | 1.76/0.85 | 1.19/0.66 | 1.81/1.15 | 1.33/0.63 |
| expect | 4.36/4.39 | 5.22/4.04 | 5.46/4.64 | 5.15/4.42 |
| fakeroot | 1.55/0.59 | 1.45/0.56 | 1.59/0.83 | 1.59/0.61 |
| filters | 3.04/1.30 | 3.00/1.16 | 3.25/1.29 | 2.99/1.27 |
| fortran | 0.56/0.35 | 0.55/0.36 | 0.61/0.38 | 0.57/0.35 |
| fossil | given up | not run | given up | not run |
| fpga | 4.41/4.20 | 5.72/4.57 | 5.31/4.80 | 5.88/4.88 |
| futures | 2.10/0.44 | 1.99/0.51 | 2.00/0.49 | 1.99/0.43 |
| ghdl | 1.01/0.76 | 0.97/0.68 | 1.07/0.69 | 1.01/0.76 |
| git | 1.01/0.34 | 1.06/0.74 | 1.26/0.34 | 1.15/0.86 |
| gnat | 0.73/0.51 | 0.66/0.40 | 0.74/0.53 | 0.62/0.40 |
| go | given up | not run | 9.21/2.78 | 5.89/2.13 |
| gradle | 17.55/8.50 | 7.98/2.34 | 18.64/8.81 | 8.67/1.94 |
| iverilog | 0.87/0.72 | 0.92/0.62 | 0.98/0.80 | 0.93/0.72 |
| latex | 1.99/1.97 | 1.15/0.97 | 2.11/2.07 | 1.47/0.90 |
| mercurial | 2.42/1.82 | 2.23/1.95 | 2.89/1.79 | 1.92/1.84 |
| meson | given up | not run | 4.89/2.41 | 3.77/1.99 |
| model | 4.81/5.52 | 5.38/5.42 | 5.06/4.83 | 6.54/5.07 |
| mypy | 3.19/3.07 | 1.90/1.40 | 3.84/2.56 | 2.17/1.37 |
| ngspice | 1.53/1.19 | 1.55/1.14 | 1.95/1.11 | 1.68/1.21 |
| npm | 7.25/3.16 | 7.51/2.39 | 3.88/2.71 | 4.08/2.71 |
| parallel | 1.70/1.16 | 1.24/0.96 | 2.00/1.15 | 1.41/1.16 |
| pascal | 0.39/0.20 | 0.39/0.17 | 0.48/0.15 | 0.52/0.20 |
| pip | 9.55/6.56 | 3.92/3.16 | 8.94/7.42 | 3.76/2.92 |
| pool | 2.72/0.40 | 2.68/0.40 | 2.91/0.44 | 2.95/0.35 |
| pools | 3.35/2.00 | 3.43/1.62 | 3.11/1.70 | 2.94/1.52 |
| prove | 3.75/3.20 | 3.51/3.25 | 3.72/3.01 | 3.44/3.10 |
| pytest | 3.26/1.53 | 3.31/1.61 | 2.12/1.49 | 2.17/1.46 |
| qflow | 5.22/3.28 | 4.95/3.17 | 5.49/3.48 | 5.13/3.48 |
| quilt | 7.29/4.77 | 6.14/4.57 | 7.05/4.45 | 5.55/3.96 |
| rake | 1.79/1.44 | 1.91/1.61 | 1.78/1.36 | 1.74/1.49 |
| redis | 1.88/1.06 | 1.97/1.04 | 2.04/1.11 | 2.01/1.12 |
| release | 0.93/0.46 | 0.70/0.32 | 1.03/0.34 | 0.66/0.31 |
| rpm | 2.23/0.81 | 2.08/0.82 | 1.87/0.77 | 1.89/0.85 |
| scons | 19.74/3.36 | 17.77/2.99 | 8.95/3.43 | 10.37/4.03 |
| snakemake | 2.97/1.44 | 2.71/1.54 | 2.68/1.25 | 2.21/1.34 |
| sphinx | 3.13/2.04 | 2.44/1.92 | 3.19/1.91 | 2.11/1.95 |
| sqlite | 0.61/1.35 | 0.51/1.41 | 0.67/1.45 | 0.65/2.27 |
| subversion | 2.14/1.39 | 0.99/0.76 | 2.23/1.26 | 0.93/0.75 |
| tcsh | 2.87/1.45 | 2.78/1.52 | 2.75/1.63 | 2.61/1.32 |
| tidy | 1.16/0.92 | 1.07/0.92 | 1.17/0.96 | 1.03/0.88 |
| timing | 3.04/2.81 | 2.52/2.37 | 2.71/2.67 | 2.35/2.35 |
| verilator | 8.87/8.45 | 7.83/8.62 | 10.31/9.17 | 8.87/9.02 |

### Single runs of 0.4.0

`bench/main.py verilator --runs 3` took 4.62 s (4.53 to 4.72) for 4.37 on local disk, which just meets its bar of 1.03 and two round trips. Only that median and range were kept.
`bench/main.py cpp --runs 1` took 14.64 s for 13.06, and misses the same bar by 1.07 s. The previous release ran neither.

`build_speed.py --blocks 3 --output terminal` on six cores is the peers' workspace. It misses every bar. The record of its first two cold builds was cut off; the median ratio of the three was 2.54.
Release 0.3.0's [0.86 s for a full build](#the-peers-again) was with `make -s`, so the two do not compare.

| From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|
| 1.34/0.53 | 1.32/0.56, 1.38/0.54, 1.30/0.58 | 0.67/0.32, 0.67/0.36, 0.74/0.36 | 0.21/0.12, 0.27/0.14, 0.30/0.15 | 2.75/0.53, 1.38/0.53, 1.51/0.56 |

`bench/main.py --servers 1 mount-calls` ran once with each release, so we claim no gain. Both bars are missed.

| Microseconds, and over passthrough | `989d9ddd` | `2deed0f4` | Bar |
|---|---|---|---|
| `read` of 4 KiB | 26.2, 43.4 | 25.8, 41.1 | 2 |
| `stat` | 412, 2.58 | 157, 1.14 | 0.7 |
| `open`, `read` and `close` | 579, 2.33 | 296, 1.23 | |

### The peers beside 0.4.0

Once, on another such machine, side by side on eight cores each: `make -s -j6` in 1,996 files, over 60 ms, with one server. Times are in seconds.

| | Local disk, full | From an empty cache | Full | No-op | No-op, once its cache had aged | Right after a colleague's edit |
|---|---|---|---|---|---|---|
| CephFS 16, FUSE client | 0.57 | 147.6 | 108.0 | 5.9 | 7.9 | 11.6, right |
| Kernel NFS 4.2, in a guest whose processor is emulated | 11.2 | 228.9 | 105.4 | 6.3 | 12.4 | 21.1, **stale**; right 65 s later, in 81.6 |

With CephFS a writer waited 64 s while a reader was cut off. NFS's last two scenarios did not fit the 12 minutes that we gave it. MooseFS, sshfs and rclone were not run.

### Earlier commits of 0.4.0

`43554922` alternated with `bba6160` on another such machine, by `build_speed.py --rounds 1 --output terminal`. Processors waited 57, 5 and 20 s for their host with `bba6160`, and 60, 9 and 22 s with `43554922`, which includes its single runs.

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `bba6160`, `ahead run` | 8.83/4.24, 8.12/3.93, 8.98/4.26 | 9.18/4.49, 8.18/4.08, 8.63/4.31 | 3.52/2.33, 3.21/2.04, 3.39/2.26 | 0.96/0.70, 0.90/0.56, 0.95/0.64 | 18.02/4.54, 15.68/4.25, 15.85/4.04 |
| `43554922`, `ahead run` | 9.61/4.50, 8.11/3.82, 8.14/4.36 | 11.64/4.44, 8.09/4.25, 8.42/4.55 | 3.62/2.44, 3.56/2.18, 6.09/2.59 | 0.77/0.68, 0.70/0.65, 0.76/0.69 | 10.80/4.53, 11.85/4.34, 10.15/4.12 |
| `43554922`, into a file, once | 8.66/3.82 | 8.56/3.99 | 3.90/2.07 | 0.65/0.62 | 10.38/4.17 |
| `43554922`, into a pipe, once | 8.13/4.13 | 8.03/4.05 | 3.56/2.07 | 0.63/0.61 | 10.26/3.88 |
| `43554922`, `ahead shell`, a virtual machine's defaults, once | 5.41/4.16 | 5.40/4.17 | 2.67/2.23 | 0.84/0.67 | 5.60/3.99 |

Two of those builds (11.64 and 6.09) stalled for about 3 s. At `3d355f8c`, 45 builds had no stall, on a machine whose host waits were 1 to 2 s. The host is the likely cause, but that is not proved.

On four cores of a busy machine, in one to four runs, declaring the cache private brought ccache to 1.2 times local disk's time, Meson to 1.1, SCons to 1.2 (with `--private-tmp`) and Snakemake to 1.6, and Fossil from 47.6 s to 2.3.
Go is slower with its cache private. See [waits-for-local-times](waits-for-local-times.md), [local-locks](local-locks.md) and [scratch-work](scratch-work.md).

### After the last fixes

`213dcc0e` ran once by itself on another such machine, with host waits of 10 to 41 s in each part. Every answer was right. Seconds are on the share and on local disk.

| | From an empty cache | Full | Incremental | No-op | A colleague edits |
|---|---|---|---|---|---|
| `ahead shell` | 5.05/3.99 | 5.10/3.97 | 2.52/2.18 | 0.62/0.60 | 5.26/3.95 |
| `ahead run` | 8.43/4.28 | 8.22/4.66 | 3.72/2.26 | 0.64/0.61 | 10.00/4.27 |

After an edit, the flows that the longer wait in `stat` could slow took: ccache 7.35/3.23, Meson 4.14/2.35, SCons 9.78/4.67 and Go 7.05/2.17. Fossil and Gradle were given up.
`contended-tail` had a median of 1.57/1.24. Its slowest build took 2.23, and the one with a killed sequencer 4.08/1.30.
