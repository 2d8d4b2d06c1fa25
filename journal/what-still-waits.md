# What real tools still wait for

**The problem.** Seconds on a busy machine say little, but counts hold. So we ran each flow of `bench/flows` once in `ahead shell` over 60 ms, after an edit, with its home directory on local disk, and took the counts from `--stats`.
Three labs shared four cores. Waits are in seconds, summed over the processes, and leave out those under 0.1 s and the job's own bookkeeping.

## Before the changes below

27 of the 39 flows had no such wait, and at most one turn: `ant`, `autotools`, `bazel`, `cmake`, `doxygen`, `dpkg`, `dune`, `expect`, `fortran`, `fpga`, `ghdl`, `gnat`, `gradle`, `iverilog`, `mercurial`, `mypy`, `pascal`, `pip`, `prove`, `pytest`, `release`, `sphinx`, `sqlite`, `subversion`, `tidy`, `timing`, `verilator`. Whatever they lose is processor time.

| Flow | Turns | Rollbacks | Forks; processes | Waits |
|---|---|---|---|---|
| `cargo` | 12 | 0 | 648; 89 | 0.9 for shared memory |
| `ccache` | 25 | 0 | 3225; 726 | 42.2 for the times of a local file with held changes; 3.3 for mkdir on local disk; 2.4 for a look at local disk after a change |
| `coverage` | 0 | 1 | 539; 173 | 0.1 for free space |
| `git` | 0 | 0 | 78; 19 | 0.5 for a question that has not been shown |
| `go` | 1 | 1 | 333; 203 | 0.7 for creating a local file; 0.4 for shared memory; 0.2 for held output to a socket, FIFO or terminal |
| `meson` | 62 | 0 | 3746; 852 | 37.7 for the times of a local file with held changes; 3.2 for a look at local disk after a change; 2.9 for mkdir on local disk |
| `ngspice` | 0 | 0 | 178; 46 | 2.8 for ioctl |
| `npm` | 0 | 0 | 27; 6 | 0.3 for mkdir on local disk; 0.1 for a look at local disk after a change; 0.1 for held output to a socket, FIFO or terminal |
| `qflow` | 0 | 1 | 796; 424 | 1.3 for a question that has not been shown; 0.3 for reading from outside; 0.2 for the time of a local file with held changes |
| `rake` | 0 | 0 | 336; 248 | 2.3 for a question that has not been shown |
| `rpm` | 5 | 1 | 270; 148 | 0.3 for the times of a local file with held changes; 0.3 for a look at local disk after a change |
| `scons` | 110 | 0 | 1235; 491 | 22.3 for the times of a local file with held changes; 6.0 for a look at local disk after a change; 3.4 for the time of a local file with held changes |

## A timer after a print

Its time must not run before a question has been shown, so the call waited. git sets one for each line of progress, and Ruby for its threads.

| Option | Outcome |
|---|---|
| Start it at once, and move it if the process then reads from outside | Not built. In `timeout 3 head -1` the reader is another process |
| Start it at once, and hold its signal back | Not built. A signal that is blocked, or has its default action, never reaches the runtime |
| Keep the setting, and start the kernel's timer when the output is released | Chosen. `getitimer` and `timer_gettime` are now trapped, to show it |

## A terminal's own modes

ngspice gives the terminal the modes that it already has, and readline the size. Such a call now returns at once.
