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

## Twelve further flows

We wrote them from tools that nobody had tried, and ran each once on local disk and once in the shell, on the same busy cores. Times are in seconds.

| Flow | Local | Share, before | Why | Local and share, after |
|---|---|---|---|---|
| `latex` | 1.4 | 1.3 | | |
| `parallel` | 1.3 | 1.7 | | |
| `borg` | 1.2 | 1.6 | | |
| `cython` | 1.8 | 2.4 | | |
| `quilt` | 5.0 | 6.6 | | |
| `fakeroot` | 0.9 | 1.7 | | |
| `tcsh` | 1.7 | 3.0 | No waits. With procmail's set-group-id `lockfile`, a plain program, in place of `flock`: 14.3 | |
| `bats` | 1.3 | 3.8 | bash takes back a terminal that it never gave away | 1.5 and 2.4 |
| `redis` | 1.1 | 10.8 | Three causes, below | 1.3 and 1.4 |
| `snakemake` | 1.3 | 3.4 | 21 turns, and 9 rollbacks because others changed `/tmp` | [Cured later](logs-of-build-tools.md) |
| `pool` | 0.5 | 5.8 | 33 turns on Unix sockets | Not cured |
| `fossil` | 0.6 | 45.7 | 1,329 turns: SQLite locks a file in the home directory between changes to the share | Not cured |

Redis makes its set with `epoll_create`, which was not trapped, so its listener turned real. hiredis calls `connect` a second time to learn how the first ended, which turned the connection real. And the server polls with a timeout after each line of its log.

## What stays

| Kind | Why |
|---|---|
| The times of a local file with held changes (`scons`, `meson`, `ccache`) | The kernel sets them when the change is made, and outsiders can see them. A private folder has no such wait |
| A rollback because `/tmp` or the mounts changed | We found no exact way to tell that the process did not depend on it |
| A listener on a Unix socket | A TCP connection that was made on a wrong guess can be reset unseen. A Unix one cannot be disconnected |
| System V shared memory | Outsiders see the count of attachments, and a removal |
| Locks on local disk between changes to the share | Not tried |
