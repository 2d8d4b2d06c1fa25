# Waiting for a keeper that does not answer

Closes kept1.

**The problem.** A request that meets a [kept lock](plain-mount-floor.md) is deferred, and the link sends it again until the keeper has given the lock back. If the keeper is cut off, that takes `lock_lease`.
A deferred batch cannot be withdrawn. So the waiter's `close` waited for it, even after Ctrl-C, and so did the file's writes, which are in the same stream.

**Options.**

- Refuse with `EAGAIN`. That was the first design, and named locks that nobody held.
- Let the batch expire, as changes do. Each sending would hold the stream for over 2 s, and `F_GETLK` is no batch. Not built.
- Defer for a second, which covers a keeper that can be reached, and then turn the request down with an error that no program sees. The mount and the runtime ask again, as they do for `F_SETLKW`, and have nothing on its way in between. We did this.

A flag in the request says that its sender knows the error. The session's version would not do, since an older job can run under a newer daemon. Others are deferred as before.

**`F_GETLK`.** The mount's was always interruptible, but held the file's turn meanwhile, and now does not. A job's guessed first, and after one wrong guess asked the supervisor, in a wait that no handler could end. The new test found that. It now always
tries the lock first, and asks who holds it only after a plain refusal.

**The cost.** A job that waits for over a second is rolled back once, as for a lock that is held. A job's `F_GETLK` of a contended lock that is held takes two round trips in place of one.
In a job, any handler without `SA_RESTART` ends this wait with `EINTR`, which fcntl(2) allows for a remote file.
