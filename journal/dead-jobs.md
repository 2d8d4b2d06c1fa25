# A dead job has no later effect

Closes ucore1, which [an earlier fix](bugs/an-ended-job-overwrote-a-later-save.md) had only narrowed.

## The problem

The link is cut, and a job's last batch lies in the connection's buffers. The job is killed, a colleague saves the same file, the link comes
back, and the batch lands on top. The earlier fix gave such a batch a date, which fails if somebody has used its files since. That left every
batch that cannot have one: renames, removals, modes, appends, a second sending, and any batch while dating is paused.

## The change

1. Each batch with a change gets the mount's `expires`, as it is put on the wire. The session sends an expired one again, but only while its job lives.
2. `ahead run` keeps an empty file of the mount open. Its close ends the job in the daemon, and is answered once every batch is judged or has expired.

The special date for overwrites is gone, and with it the round trip that it cost when a colleague had just read the file.

## Options

| Option | Outcome |
|---|---|
| Date every last step | Tried earlier. A colleague who polls for a rename makes it late for ever |
| Expiry alone | The batch can still land for 2 s after `wait` has returned, which is just when a script retries |
| Expiry, and a close that waits | Chosen |
| A deadline set when the job submits the batch | Not built. A job can queue hundreds of megabytes, and the wire has at most 32 MiB. The deadline would be minutes, or the queue be sent twice |
| A lease for the stream, renewed in the urgent lane | Not built. It needs no estimate of the queue, but a new message and state on the server |

**Our wrong guess** was that `SIGKILL` waits for nothing. The kernel sends FLUSH as it closes a dying process's files, and waits for the answer
before it tells the parent. A folder gets no FLUSH, so the working folder would not do.

The file is opened after the supervisor is forked, since any close of it counts. Until then the supervisor waits for one byte. It can be opened only with
flags that no other program uses, or a search through `/proc/*/fd` would end the job.

## How long a batch lives

Two seconds and four round trips, plus twice the longer of two times: what the job's last verdict took, and what the bytes ahead of it should take. The
link's rate is taken to be 20 Mbit/s until a verdict has measured it. An estimate that is too low costs a second sending, with more than twice the life. One that is too high
keeps a killed job from being reaped on a cut link, for as long. Neither changes an answer.

A second reading found that both came to much, since up to 32 MiB were dated at once. So a job now has only as much on its way as the link carries in half a first life, and at least
one batch. A verdict of expiry measures the link too, and a batch is sent again only once the useless ones behind it have gone.

| At 60 ms, one run each | 0.2.0 | With 32 MiB on its way | Now |
|---|---|---|---|
| A client's first 50 MiB at 8 Mbit/s | 53 s | 124 s, and 124 MB sent | 55 s, and 53 MB |
| `SIGTERM` on a cut link, 2 s into writing 30 MiB | 1.2 s | 25 s | 2.7 s |
| Three of them | 0.3 s | 26 s | 3.0 s |
| A client's first 5 MiB at 1 Mbit/s | 42 s | 107 s, and 13 MB sent | The same |
| 100 KiB, just after the round trip has grown to 10 s | 10 s | 20 s, sent twice | The same |
| A client's first 100 MiB at 1 Gbit/s, two runs | | 1.21 and 1.29 s | 1.32 and 1.35 s |
| Its next 100 MiB | | 1.14 and 1.07 s | 1.15 and 1.07 s |

At 1 Mbit/s one batch of 4 MiB outlasts any first guess, so batches expire until a large one has measured the link.

## What it costs

A look-up, an open and a close on the mount for each job, with no round trip. Batches that a killed job had given to its daemon, and that were not yet on the wire, are now dropped.
Nobody had been told that they were saved.

## What remains

If the daemon itself is killed, the kernel ends the wait, and what it had sent can land for the rest of its life of about 2 s. The job then ends with an error that says so (tdesc1).
If the daemon is stopped, nobody answers the close, and the kernel lets no signal end that wait (tdesc3). In 0.2.0 a kill worked then.
Background processes that outlive `ahead run` have their batches expire once the supervisor dies, but nobody waits for that.

**Tests.** `tests/system/jobs/test_ended_jobs.py`.
