# Bounding the mount's threads

**The problem.** A FUSE request keeps its thread while it waits, for the servers or for a lock, and may start a second for the daemon's own call on the mount. libfuse's
loop allowed 10,000, for all users together. A patched daemon was seen with 20,000 threads, on a machine with 32,768 process ids. And at its limit that loop reads nothing more:
not the unlock for which its threads wait, nor the news that a caller has been killed.

**Options.**

| | Why not |
|---|---|
| A lower limit in libfuse | The same deadlock, sooner, and one user stops all |
| Refuse calls beyond a limit | No deadlock, but programs do not expect `EAGAIN` from `stat`, and a `close` cannot be refused |
| One queue for each user | 512 waiters for a lock keep out its holder's `close`, and 512 calls to a group that is down stop every volume |
| Handlers that hold no thread while they wait | The right end, but it is a rewrite of every operation |

We only reasoned about those. What we built is a loop of our own (`client/fuse/workers.h`) that always reads, and a queue (`request_queue.h`) whose rules each answer one way
in which a running request can wait for a queued one:

- Lock waits, closes and unlocks, reads, other requests for a file's bytes, and all the rest have separate allowances of 512 for each user.
- The daemon's own calls, RELEASE and the writing of pages are never queued. The running requests and the kernel's `max_background` bound them.
- A request for bytes passes the queue if one about the same file is running, since it may hold the page that the other is dropping.
- A lock waiter that has waited for about 0.2 s goes to the back of the queue if others are in it. Otherwise a holder that wants a second, free lock would wait behind those who wait for it.
- Each user can always have four threads for each kind and volume, even when the mount has 4,096.

A queued caller can be killed or stopped as a running one can, except in a write or a close, which the kernel has acted on already.

**Numbers.** With 900 callers waiting, the old daemon had 880 to 931 threads when the test looked, and the new one stays under the test's 662. With so many lock waiters a newcomer
waits a turn or two of the queue even for a free lock.

With 3,000 callers it had 524 threads, and 75 once they had gone. With every allowance cut to two threads, 290 tests of the mount and of shared hosts still passed.

**Cost.** The daemon's processor time for a leased `stat a/b/f`, in five alternating runs on a very busy machine, was 87 to 160 µs (median 138), against 50 to 139 (median 124) for release 0.2.0. That includes other changes
since, and is within the noise.

**A wrong guess.** The first test of killing a queued caller hung. Its `mkdir` was waiting in the kernel, for the lock of the folder in which the others were looking names up, and had sent nothing.

**Found by a second reading.** The kernel's answer to the daemon's own question (`FUSE_NOTIFY_REPLY`, which a write to a page that has just been read waits for) went through the queue. It bears libfuse's
number and not the kernel's, so once that met the number of a request in hand, such as a lock waiter's, the daemon aborted. It could also be queued behind 512 of root's calls. It is now handled as it is read.

That reading also found a deadlock. Reads ahead and RELEASEs share the kernel's 256 places for background requests with the writing of pages, and keep them while they are in our queue. Reads had one allowance with
`utimes`, which waits for a mapping's pages. So after an outage 512 of those waited for places that 256 reads behind them held, for good. Reads now have their own allowance, and RELEASE is never queued.

Crowds of 900 that wrote, appended, mapped, renamed or closed all ended rightly, across a cut link too. But 900 that want three exclusive locks crawl, as in 0.2.0: in 20 s, 12 had had their turn, against 3 there. Each waiter asks
the servers in turn, and the holder's own requests wait among theirs.

**Tests.** `tests/system/mount/test_mount_threads.py`.
