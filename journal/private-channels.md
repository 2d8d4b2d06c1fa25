# Signals, FIFOs, sockets and terminals between a job's own processes

**The problem.** Only pipes, eventfds and stream socket pairs could be undone. Any other way for two processes of a job to
talk waited for a round trip at each call, although nobody outside was listening. A check that repeats an idiom 20 times
over a 200 ms link paid 245 round trips for `script`, where the control pays 2.5. `go build` took 13 times as long as on
local disk.

All figures here were taken on a machine that was busy with other builds.

## One mechanism for bytes

| Option | Outcome |
|---|---|
| A journalled object for each kind | Not built: five undo logs, and five ways to poll |
| Real kernel objects, whose traffic is replayed after a rollback | Not built: a checkpoint shares the object with its process, and a `shutdown` or a `connect` cannot be taken back |
| Everything made of the job's pipes | Chosen |

A FIFO is a pipe with any number of ends, and a connection or a terminal is two pipes. What an end has beside bytes (shut
down, not yet accepted, waiting for a partner) sits in the field where a file keeps its offset, and so was undoable already.
Options and modes needed one new record, which restores a word. `poll`, `select` and `epoll` needed almost nothing.

## Turning real

Socket pairs used to be real from the start, and the supervisor kept a copy of both ends, so as to pour the unread bytes in
if the pair had to become the kernel's. That allowed some 220 pairs, and cannot work for `connect`, where the accepting
process does not exist yet as a holder. Now the descriptors are placeholders. The supervisor makes the real object only when
it is needed, and each holder fetches its end at its next call, as it already did for a file that is shared with an outsider.

That makes "turn real" the answer to every rare case, and keeps the imitation small: a reset, a first write over TCP to a
closed peer and an erased character are all left to the kernel. The test of it runs one program on local disk and in a job,
and again with every channel forced to turn real in the middle of its use. That found a blocking write that ended short
when its pipe turned real, which had been so for pipes before. The Linux Test Project found that `MSG_MORE` must not be ignored.

`bind` and `listen` still wait, once for each server. Outsiders compete for the address, so only the kernel can give it.

## Outsiders at a FIFO

An outsider who is blocked in `open` cannot be seen, not even by inotify, and a probe for one wakes it.

| Option | Outcome |
|---|---|
| Turn real as soon as the name is visible | Not built: a jobserver's FIFO lives for the whole build |
| Turn real when a process has been blocked for a while | Not built: it misses an outsider who reads what the job has left there, and punishes a partner that starts slowly |
| The supervisor opens the real FIFO as the job has, once that is confirmed, and watches it | Chosen |

A FIFO that an outsider may already have open cannot be the job's own, since its bytes would be missed. So outside the job's
own folders, only one whose creation is still unconfirmed is.

## Signals

A signal that ends its target leaves no moment for a checkpoint. So the sender leaves it in a list, and the target takes a
checkpoint and raises it upon itself. We first meant the sender to wait for that. It need not: the runtime's own signal is
pending before `kill` returns, and the target looks at its list before each call.

Two mistakes. The summons ended a sleep and the raised signal then came just before the sleep began again, so Python's
`time.sleep` was restarted where it should have failed with `EINTR`. And the simulator found that a raised signal which merges
with an outsider's must not count as the process's own, or a rollback drops both.

## Sessions

Under `script -c make` the leader of the session is make, and a rollback that killed it would hang up the terminal.

| Option | Outcome |
|---|---|
| Imitate the session too | Not built: processes that exist already cannot be given a controlling terminal later, so it could never turn real |
| Keep the leader as a relay at its first rollback | Not built: that needs `ptrace`, and fails if the leader is stuck in a call |
| The program moves to a clone as soon as it has the terminal | Chosen: one fork, and it is an ordinary process from then on |

`setsid` and `setpgid` cannot be undone either, but are nearly always made by a child that has not guessed yet. Any rollback
that reaches them then also takes back its birth, so they need not wait. A shell on such a terminal also sets the
foreground group twice for each command. The kernel is told at once, since only the job can tell, and whichever process a
rollback resumes puts the group back. A later command of a pipeline may still wait to join its group.

## Go

Its waits were not where we expected. Go starts compilers with `vfork` while other threads are in `epoll`, and the child moves
its descriptors about. Either made the set, and every pipe that was ever added to it, the kernel's. A build of twelve small
programs over 100 ms went from 5.6 s to 1.9 s, against 1.5 s on local disk (one run each).

## Closing, and logs on the share

The end of a stream reaches its peer only when the checkpoints that have the socket are dead, which is after the verdict. So
the last close of a socket is now an effect that later changes wait for, like a write. That needed a count of each socket's
holders; a barrier at every close would have cost each child of a server a round trip.

A log on the share that is the job's standard output was written through the mount, and changes overtook its lines.

| Option | Outcome |
|---|---|
| A barrier at each close, as for output that is not appended | Not built: two round trips for each `echo` of a makefile |
| Journal the append as one of the job's own changes | Chosen: it needs no offset. A make with ten lines over 200 ms took 259 ms, and 266 ms with its output discarded |

## The result

Round trips beyond local disk's time, for 20 repeats over 200 ms, in every run that was made. The machine's load was
between 70 and 150 on 32 cores, and the control paid 2.4 to 4.1. The slow runs of `script` had no wait for the server: it
passes through several processes for each line, and each waited for a core.

| FIFO | FIFO on the share | Signal | Unix socket | Loopback | `splice` | Terminal |
|---|---|---|---|---|---|---|
| 3.0, 6.5, 3.5 | 3.4, 4.0, 3.4 | 2.5, 2.5, 3.1 | 3.5, 4.3, 2.7 | 3.8, 2.8, 2.2 | 2.3, 1.0, 1.4 | 5.0, 2.8, 6.8, 8.5 |

Real flows after an edit over 60 ms, as times local, one run each. Other work changed between the two.

| | Before | After | What is left |
|---|---|---|---|
| Icarus Verilog under `tcsh` | 3.3 | 1.6 | No wait of note |
| expect typing at a shell | 1.8 | 1.4 | No wait of note |
| `go build` | 12.8 | 5.5 | Its cache on local disk |

## Not built

A descriptor that is sent over a socket still makes both the socket and its own channel real, so Python's `forkserver` pays
for each process that it starts. Named datagram sockets and UDP wait. The simulator has signals but no sockets, FIFOs or
terminals; the audit's differential test has pairs and FIFOs.
