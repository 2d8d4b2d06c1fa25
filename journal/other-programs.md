# Programs that we had never timed

We ran some eighty short workloads under `--stats`, twice each, on six cores over 60 ms: build systems, version control,
interpreters, Verilog tools and the idioms of scripts. Most took under twice local disk's time plus two round trips, and
waited for nothing. These did not. Nearly all of them wait for *local* disk, which has no server to confirm a guess.

| Work | Local, s | AheadFS, s | Waits for | |
|---|---|---|---|---|
| `cp -a` of 600 files into `$TMPDIR` | 0.05 | 39, **now 5.3** | an extended attribute | mended for files |
| `make -O -j6`, 81 compiles | 0.4 | 14.5, **now 1.8** | no checkpoint | mended |
| `script -c make` | 0.4 | 16.8 | no checkpoint: it leads a session with a terminal | |
| 100 times `mktemp -d` | 0.8 | 7.7 | `mkdir` | |
| pytest, 40 tests with `tmp_path` | 0.3 | 3.2 | `mkdir` | |
| Meson, with ccache in a local home folder | 0.6 | 5.2 | times, links and renames | 0.9 s for ccache on the share, without Meson |
| SCons, or `env -i make` | 0.65, 0.35 | 2.0, 1.4 | exclusive creates in `/tmp`: they drop `$TMPDIR` | |
| 22 files through a FIFO | 0.08 | 4.4 | opening and reading it | |
| Node, 20 times `execSync` | 0.2 | 1.6 | a socket pair's `shutdown` | |
| Python's `ProcessPoolExecutor`, 81 tasks | 0.08 | 1.4 | semaphores | |
| `go build`, `cargo run`, Java: one small program | 0.25, 0.3, 0.85 | 1.5, 1.0, 2.0 | 10 to 15 different calls | |

**`make -O`** locks one byte of its output and frees it again. A clone would not have such a lock, and only an unlock of
the whole file counted as freeing it, so `make` waited at every guess from then on. A descriptor now remembers where its
locks end. Taking the lock still costs a round trip.

**`cp -p`** sets a mode by writing an access list that names nobody. On a file that has no other list that is `chmod`,
which was already held. What remains is three round trips for each folder, and, outside `$TMPDIR`, one for each file's
exclusive create.

**Not built: holding `mkdir` in the job's temporary folder.** It is the largest wait left. A file can be made without a
name, but a folder cannot. It would need a hidden name, which every path through it, every working folder and every held
path would have to follow until the moment of release. Each of those is a way to leak or to answer wrongly.

**Not built: giving `$TMPDIR` back** to a program whose parent dropped it, since programs can see their environment.
