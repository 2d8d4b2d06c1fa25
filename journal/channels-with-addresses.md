# Channels that have an address are the kernel's

Closes arun3, bchan4, local10, the extra edge of chan2, and four of the seven cases of chan1. It takes back part of [private-channels](private-channels.md).

## The problem

A connection between two of a job's processes lived in the job's memory, and was made again in the kernel if it had to turn real. A place in a queue, a port and a peer's credentials cannot be
made again. Each of the earlier patches (stand-ins in the queue, a lifted backlog, made-up names hidden again) left a narrower case, and [one](bugs/queued-connection-that-turned-real.md) brought worse ones.

## The changes

| Change | Ends | Other options |
|---|---|---|
| `socket`, `connect` and `accept` are the kernel's. The second queue, TCP in memory and `accepting.cc` are gone | arun3, bchan4, and the addresses and the queue of chan1 | None was built: three attempts at patching had failed |
| A FIFO outside `$TMPDIR`, also in a declared folder, is the kernel's | chan1 for those | |
| The supervisor has a copy of each end of a socket pair, and refills that very pair | The credentials of chan1 | Whoever turns it real could make the new pair, but need not be its creator |
| A pidfd that is sent over a socket arrives as the kernel's, for the process's first pid | The pidfd of chan1 | `ENOSYS` from `pidfd_open` would break programs that work today |
| `EPOLLONESHOT` turns its channel real | The spent one-shot of local10 | |
| A forked child that closes a member of a set which it still has hands the set to the kernel | The closed member of local10 | The supervisor does not have the members, and a hidden duplicate would keep a pipe open |
| A writer's edges are counted apart from a reader's | chan2's extra edge | |

The earlier entry feared that the sixth would cost `go build` its waits. Go starts programs by `vfork`, whose child cannot wait on the set, and so is exempt.

## Cost

Two processes exchange 50 messages, and one makes a file on the share before each answer. At 60 ms, three runs each, on a machine at a load of 90:

| Channel | Before | After |
|---|---|---|
| Loopback TCP | 0.34 to 0.47 s | 3.8 to 3.9 s |
| Socket pair | 0.25 to 0.28 s | 0.32 to 0.38 s |

So a message that follows an open guess or an unsaved change costs a round trip, as it always did to an outsider. Gradle and Bazel talk to their daemons in this way, and were not timed.
The pair's difference was not looked into: the two builds ran side by side, each in its own lab. Each pair now takes two of the supervisor's descriptors, and is the kernel's from the start once half of those are in use.

## Still open then (chan1)

[Placeholders](bugs/an-outsider-opened-an-empty-pipe.md) have since ended it.

An outsider who opens a job's pipe through `/proc` cannot read it, and is no writer until it has written. A placeholder that cannot be opened would make that a clean refusal, but would also
refuse `echo >/proc/PID/fd/1`, which works. To be exact, the bytes would have to be in the kernel before the outsider's `read`, which nothing can delay. A FIFO in `$TMPDIR` is behind [the daemon's gate](guarded-tmpdir.md).

We tried the one exact cure, which is to make every pipe the kernel's. Both cases of the test then pass. Over 60 ms, on four cores of a busy machine:

| | The job's pipes | The kernel's |
|---|---|---|
| A small `make -j8`, three runs | 1.3 to 1.5 s, in 20 to 23 batches | 2.9 to 3.5 s, in 290 to 337 |
| Forty rounds of `x=$(echo \| cat)` and a write, two runs | 0.4 to 0.5 s | 3.0 s |

Each job slot and each `$(...)` then costs a round trip, so it was not kept. We also tried, as an ordinary user, the three ways in which the kernel tells of an open. inotify reports one through `/proc`, but only afterwards:
that could mend the writer's case at a watch for each pipe, but not the reader's, whose `read` follows at once. A lease, which would hold the open, gives `EINVAL` on a pipe, and fanotify's permission events give `EPERM`.

## Tests replaced

`test_they_act_as_the_kernels_do` forbade waits for all kinds of channel. It still compares them all with the kernel, and its new mode `ahead` forbids waits for those that are still the job's.
For a connection, `test_a_wrong_guess_goes_no_further_through_a_channel` now demands that the receiver is not rolled back at all. In
`test_children_that_start_programs_leave_an_epoll_set_to_their_parent` the forked child closes the set before its member.
