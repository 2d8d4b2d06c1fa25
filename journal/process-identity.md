# One pid for a process, though a rollback replaces it

A resumed checkpoint has a new pid, and only root can choose one. Until now that showed everywhere but in the commonest
calls. `pgrep` counted a script's checkpoint as a second instance and found none of its children. `ps -p $$` said that
the shell was dead. `getpriority` of its own pid failed. And a pid file named nobody, so `kill $(cat pid)` was lost.

## Inside the job

Calls are translated in the table of calls. For `/proc` we weighed a pid namespace, which needs a user namespace, hides
the machine's other processes and changes who owns files, against translating what is read. We translate.

Texts are generated whole at a read from their start. Translating each read by itself would tear a line for dash, which
reads a byte at a time.

## For outsiders

| Option | Outcome |
|---|---|
| Wait once a pid has been shown | Not built. Every parent gets its child's pid from `fork`, and we cannot tell which numbers in its output are pids |
| Leave the old process a zombie | Not built. The pid stays taken, but the kernel drops signals to it |
| Restore the checkpoint's memory into the old process | Not built. That is all of CRIU, and parts need privilege |
| Keep the old process, emptied, as a relay | Chosen |

[exactness](exactness.md) turned the relay down for three reasons. It must leave its group: it does, and where it cannot,
as the leader of a session, the second copy of a signal is recognised. It does nothing for a process that has exited under
a guess: so such a process now becomes a relay by itself, by unmapping its memory in place of exiting. And it loses the
order between a signal and later input: so after taking input a process sends a marker through its relay, and waits for it.

Every compiler of a build exits under a guess, so we feared the cost of that. On a tenth of the main job (701 processes,
`make -j8`, 60 ms; twelve alternating runs each on a busy machine):

| A process that exits under a guess | Processor seconds, median and least | Wall seconds, median |
|---|---|---|
| Exits | 9.26, 8.87 | 1.72 |
| Stays as a relay | 9.28, 8.80 | 1.72 |

The difference is below the noise of about 1%, so all stay.

We first let a process with a leased mapping stay too. The kernel marks a dead holder's robust mutexes only when it really
exits, and a test caught that.

## Robust mutexes

The kernel frees a dead thread's robust mutexes only if they hold its real id. Giving libc the new id breaks every
recursive mutex that is held, such as the loader's own in `dlopen`. Waiting does not help, since the rollback may come
before the memory is mapped. So a process that has been rolled back and maps shared memory gets a watcher in its address
space, which does the kernel's part after a `SIGKILL`.

## What we could not do

**`SIGKILL` under the job's lock** still ends the job. In 100 kills each, that took 24 of a Perl loop that only wrote single
bytes, and none of one that computed between its writes or one that only called `stat`. The victim's registers are gone, so
nobody can finish its change. Keeping them needs a tracer at all times, which would stop the process at every trapped
call, and undoing the change needs a log of every store under the lock.

**An outsider that waits for a priority-inheriting mutex** asks the kernel to queue it behind the holder's old id, and an
uncontended lock makes no call that we could see.
