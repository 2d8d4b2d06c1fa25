# The last leaks, and the waits that could go

Running ahead had a list of "known deviations". Several were not deviations but leaks or silent wrong answers. Of the
first 28 tests that we wrote for them (`tests/system/jobs/test_leaks_and_silent_errors.py`), 23 fail on the code before.

## Leaks and wrong answers

| Problem | Options | Chosen |
|---|---|---|
| A stack overflow under a wrong guess wrote a core file | An alternate stack of our own catches overflows, but not a fault whose signal is blocked, as in most worker threads | The kernel's limit is one byte (zero does not stop a pipe to a collector) until a crash is confirmed. A crash that cannot be caught leaves no core |
| Signals from outside came twice, or without their sender | Deliver only when settled: Ctrl-C then costs a round trip, and a frozen thread can still have one in hand | Each gets a serial number, in `si_errno`. The log is in the job's memory, and what was taken in the process's own. Those still queued are read with `PTRACE_PEEKSIGINFO` |
| A read-only shared mapping did not show later writes | Map through the mount: two round trips for each, and nearly none ever meets a write. A mirror file: a copy of everything | Keep the copy, and look at the end of each call. `munmap` is not trapped, so copies get addresses that are never used twice |
| SQLite's WAL mode on two machines | Saving changed bytes instead of pages would make it work, but needs a twin of each page. Refusing a second mapping breaks programs that lock the whole file, which work | The server lets range locks on a mapped file conflict between clients. SQLite always holds one, so the second machine waits or gives up |
| An outsider's write to a job's pipe was lost | Mode 0 does not stop root. `O_ASYNC` also rings at every close | One `FIONREAD` before each write and at each empty read |

Processor time, pending signals, timers and threads' own settings are now saved with a checkpoint; subreapers and
parent-death signals are carried out when the exit is released.

## What the fixes got wrong

- We repaid a signal that had been taken with `sigwait` only when it was waited for again, so `sigpending` missed it.
  The audit's twins found that, and that `epoll` sets in a process's memory are wrong once a child uses them.
- Blocked signals still got lost in the twins. We closed three narrow windows, and nothing changed. The cause was wide:
  after a rollback the thread that took the checkpoint is the first, and once it has ended it cannot be traced.
- Handing a set to the kernel whenever two processes had it gave Go and node their waits back: a child keeps it until
  its `execve` is through. We now look again for 20 ms first.
- Reasoning about folders, we guessed at a narrow race between `rmdir` and a sibling's held creation. A test ended the
  job within a second. The first fix passed once and then failed: a waiting creator looked between the `rmdir` and the
  news of it.
- Random calls differed in 7 of 160 seeds at first. After those fixes 540 new seeds found 3 more (two ended the job: a
  creation in a removed folder), the next run 1 of 600, and the next 1 of 400, which one of our own fixes had made. Then
  800 were the same, and 300 new ones found one more errno, for a call with two faults. Of 300 more, one differed in a
  local folder's time, which lags a held name; waiting for that would cost a round trip at each step of a build into a
  local folder, so it stays. New seeds may well find others.

## Waits

Small scripts over 60 ms, one run each, on a busy machine; the waits are summed over processes. Every output matched
local disk's.

| Script | Largest wait before, s | Change | Time before and after, s |
|---|---|---|---|
| npm and node | eventfd, 12.1 | An eventfd is a pipe of numbers; `epoll` watches the job's pipes itself | 16.7, 2.2 |
| `xargs -P4` and `timeout` | `timer_create`, 4.3 | Timers are made again after a rollback | 2.1, 0.3 |
| asyncio with children | socket pair, 0.4 | A stream pair is two pipes. The supervisor keeps both real ends, to fill them if the pair turns real | 1.8, 0.4 |
| `go build` | `epoll` and its pipes, 1.7 | As for node; `mkdir` is left | 6.5 with a cold build cache, 2.3 |
| Python copying into `$TMPDIR` | `chmod` and times, 1.7 | Held, for a file that the job has just written | 4.2, 1.8 |

The machine was busier for the first figures (local disk took about twice as long), so trust the waits more than the
times.

## What still waits, and why

- **Writable shared memory**: javac 33 s against 1.7 on local disk, 20 inserts in WAL mode 27 s, a `multiprocessing`
  pool 5.3 s. For a file that one process maps, a kernel lease would keep outsiders away while a checkpoint kept a copy.
  But if the job is abandoned, stores made under a wrong guess stay in the file, which breaks promise 3. We did not
  build it. [Borrowing the file](borrowed-mappings.md) came later.
- **`mkdir` in `$TMPDIR`**. Holding `chmod` and `rename` did nothing for a script that makes a folder, fills it and
  removes it: the listing waits instead (0.62 s for 0.69). One wait covers all that follows it, so only holding folders
  whole would help. That needs a real folder under another name, which outsiders could see.
- **Standard input from a file**. Its offset is shared with whoever started the job, so a private one could give two
  readers the same bytes.
- **FIFOs and `kill`**: a round trip each. Not tried.

## The hang in the shell test

One batch of runs of `test_shell.py` had once hung, and its output was not kept. We ran the test 130 more times under
`--chaos 30` on a busy machine, and it never did. The old code could lose a signal in several ways, which would look the
same, but that is a guess.

## Signals in the instant of a rollback

A rollback read `/proc/PID/status`, and then killed. A signal could come in between, or have left the kernel's queue
without having reached our log. The second is easy to provoke: send `SIGUSR1` and `SIGSTOP` together, and the process
stops at the first instruction of the handler. It was lost in the first run of each of two such tests.

| Option | Outcome |
|---|---|
| Stop the process, look, and then kill it | Not built: the gap only gets narrower, and a parent in `vfork` cannot be stopped |
| Keep the old process as a husk that passes signals on, which would also make pid files good | Not built: it must leave its group, loses the order between a signal and later input, and does nothing for a process that had exited under a guess |
| Kill first, and look as its tracer at `PTRACE_EVENT_EXIT` | Chosen. The kernel queues nothing for a process that is exiting, and its memory is still there |

The handler's first instruction notes where the signal is, so one instruction is left to recognise by its address. The
kill is aimed at each thread, or an outsider's `SIGKILL` could not be told from ours.

A signal whose handler had been set after the checkpoint waited for that handler for ever. Delivering it at once is
always a possible run, but would kill a `dd` that got `SIGUSR1` a second after it started. So it still waits, but not
past input, exit, or 5 s.

We had left a local folder's time behind its held names, as harmless. Python lists a folder of modules again only when
that time changes.

## A second look at the waits

We ran 30 small flows at 60 ms with `--explain`. Shared mappings and locks between a job's own processes cost 50 to
1,400 times local disk's time, and [were dealt with](borrowed-mappings.md). tar, iverilog, Tcl, git, Mercurial, ccache,
CMake and SQLite with its default journal waited for nothing worth naming. These are left (seconds, one run each, busy
machine):

| Flow | Local disk | Ahead | Largest wait |
|---|---|---|---|
| pytest, 20 tests with `tmp_path` | 0.46 | 2.2 | `mkdir`, 1.2 |
| Python, 20 temporary folders | 0.10 | 1.7 | listing one with held names, 1.4 |
| A shell that kills 20 children | 0.07 | 1.4 | a signal, 1.2 |
| node, 20 `execSync` | 0.27 | 2.5 | a socket pair that turns real, 2.0 |
| cargo, one file | 0.31 | 1.0 | locks on local disk, 0.3 |

We designed held folders in `$TMPDIR`, as empty stand-ins that are renamed into place, and did not build them. The
rename changes a folder's change time while `tar` may be reading it, the parent's link count would be wrong for
`File::Find`, and `..` and `getcwd` would each need translating.

One call could need a verdict for each symbolic link in its path, if its process could not be checkpointed. With a loop
of links and 30% of batches failed on purpose it never ended; an independent audit found that. A read now waits for a
verdict only if it has something to remember.

## The list of deviations, once more

| Deviation | Options | Chosen |
|---|---|---|
| A priority-inheriting mutex hung after a rollback, since it holds a thread's old id | Giving libc the new id breaks every recursive mutex that is held. Refusing the calls makes `pthread_mutex_init` fail in programs that work | They are trapped, and made of plain waits. An outsider may wait for a shared one in the kernel, which allows no plain waiter beside it, so those are polled |
| A robust mutex did not tell of its holder's end | As above | At the end we walk the list first, and write the kernel's id. `SIGKILL` gives no chance to |
| After 45 s the kernel breaks a lease, and held stores were later laid over an outsider's | No call extends it | `fdinfo` shows that it has gone, and the job ends instead |
| A local file's size ignored outsiders' appends | Waiting at every `fstat` costs each program a round trip with `>> log` | The kernel's size is at hand anyway; wait only if it is not what we left |
| A stopped holder of a borrowed file kept others waiting | Catching Ctrl-Z and giving back first loses a `SIGCONT` that comes meanwhile | A stop that the job sends recalls first. Otherwise the job says whom it waits for |

An independent audit of locks on the share, in a job, found five differences from the kernel in 23 probes. The worst
were a deadlock of two that upgrade a `flock`, and two holders once a locked descriptor had been mapped and closed, or
sent over a socket. The last is now refused: the server has no way to hand a lock from a job to the mount.
