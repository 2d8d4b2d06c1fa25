# Reading TCP ahead, and TCP within a job

All times are over 60 ms, on four cores of a machine at a load of about 50.

## Input

Input could not be put back, so each read waited until the last write was saved.

| Option | Outcome |
|---|---|
| Take the bytes from the kernel, keep them in the job's memory, and give them again after a rollback | Not built, since it is not exact. The true run may hand the socket to a plain program, splice it, or close it unread, and nothing can push bytes back into a socket |
| Only peek, log the count as held output, and let the supervisor take the bytes once that is confirmed | Chosen. For a committed process the kernel is right again, so every call that waits needed no change |

A peek frees no room, so the receive buffer must hold a round trip's worth. `SO_RCVBUF` is capped by `rmem_max`. A high `SO_RCVLOWAT`, set and taken back at once, grows the buffer to the limit of `tcp_rmem` without privilege.
Each peek also copies what has been read already, up to 8 MiB. `SO_PEEK_OFF` would spare that, but TCP has it only since Linux 6.9, and the program's own peeks would see it.

| One run each | Local | Plain mount | Before | After |
|---|---|---|---|---|
| `curl` of 20 MiB | 0.07 s | 0.63 | 20.0 | 0.49 |
| `svn checkout -q` of 200 files | 0.15 | | 16.2 | 0.59 |
| The same, printing in `ahead shell` (this needs [its terminal](own-terminal.md) too) | 0.16 | | 17.4 | 0.66 |

What still waits:

- The answer that nothing has come, and a poll that also names another outsider's descriptor. That is a look which cannot be repeated. A short read says it too, but only of bytes whose time of arrival TCP does not promise.
- Pipes and Unix sockets, which do promise that, and may carry descriptors.
- A socket on which another process or thread is in the kernel's `read`, which would take the bytes that we have peeked at.
- A request that follows a change. It may not leave before that is saved, so SFTP still pays for each file: `scp -r` of 50 small ones took 10.6 s, and `scp` of 20 MiB 2.3 s.

## Two processes of one job

[Making connections the kernel's](channels-with-addresses.md) ended a family of bugs about queues and addresses, and cost a round trip for each message. Now the kernel still makes the connection. Once both ends are known to be
the job's, only the bytes go through the pipes of a socket pair. The first close or shutdown, or a full pipe, turns it real again by refilling those very sockets. So resets, half-closes and the kernel's large buffers are not imitated.

The connector's descriptor must change its kind before any other process or checkpoint has it. So it is an *offer* from the moment of `connect`, and its first use waits a round trip and 50 ms for the accept, at most 0.2 s.
A listener that lets an offer run out gets no more until it next accepts.

| 50 messages, with a new file before each answer; three runs | 0.2.0 | Before | After |
|---|---|---|---|
| Blocking reads | 0.25 to 0.71 s | 4.9 to 6.7 | 0.19 to 0.33 |
| `epoll` | 0.20 to 1.12 | 3.9 to 4.5 | 0.20 to 0.23 |
| `epoll`, with the listener in the same set | 0.20 to 0.32 | 3.8 to 4.5 | 3.5 to 4.0 |

The last row is not cured. Each wait there also says that no outsider has connected, which is the look above. 0.2.0 did not order it with the job's changes.

Gradle gained nothing from this at first. A thread of its daemon sleeps in `epoll_wait`. Each checkpoint woke it, and before sleeping again it waited for the other threads' changes: 19 s in two small builds. A poll now waits
only before it returns, and `epoll` only if that very set has had an outsider's descriptor. That wait went, and the second build fell from 13.8 s to 7.0 (11.2 before any of this; one run each). The two changes were not timed apart.
Most of the rest is the JVM reading its cgroup's memory.

## What we got wrong

A `poll` with a timeout of zero that met a channel as it turned real said that nothing was ready. That had been so for pipes too, but a peer's close now makes it common. The comparison with the kernel in `test_channels.py` found it.

The recorder's trial `copied` first missed a planted bug, a rollback that leaves the count of bytes read. It looked up a name before each read, which evidently left no guess open. With a change there instead, it caught the bug three times in 21 trials.

## A second reading

Some 60 uses of a connection were compared with the kernel's answers, also under `--chaos`, and 16 were made under a wrong guess.

- **A read was short though more had arrived**, at 1 MiB in one call or 8 MiB ahead. epoll(7) lets an edge-triggered reader take that for an empty socket, so it could sleep for good. Such a read now waits, and the kernel makes it.
- Just after the peer's close, `SO_ERROR` and `getpeername` knew nothing of the reset. They now wait until the connection is the kernel's.
- `/dev/fd/N` opened a connection, as it always had a socket pair. Linux gives `ENXIO`, and now so does a job.
- Not fixed, and as old as checkpoints (tcp1): the kernel closes a socket when its last checkpoint ends, so two closes of one batch can change places. The supervisor would have to keep each socket, and close them in the journal's order.
