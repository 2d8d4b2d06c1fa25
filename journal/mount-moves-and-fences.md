# What the kernel answers without asking, and whom a lost lock stops

## `..` and getcwd

**The problem.** The kernel keeps each folder in one place and follows `..` by itself. After a colleague's `mv`,
`cat ../f` read the old parent's file, and `rm ../f` removed it. And when it is told of the new place, it moves the
folder only if it gets two locks at the first try: 6 of 36,000 racing calls failed with ESTALE.

**Now.** A path that climbs adds a guess for each step, "this folder's parent is that one", taken from the kernel's own
view through `/proc/TID/cwd`. It goes in the call's one batch. On a wrong guess, or on news of a move, the daemon walks
the new path on its own mount, which makes the kernel move the folder. Until it has, a call that could not survive an
ESTALE gets a stand-in node for the folder. With renames between folders, the racing program had no ESTALE in 1.3
million calls, once the faults below were mended. The kernel acts on our answer some time after we give it, which leaves
room for one in theory.

- Rejected on paper: answering for the right parent when the kernel asks the wrong one. It would file other folders
  under it.
- At first the daemon's walk was confirmed like anybody's. At 200 ms, a caller that retried `unlink("../f")` then held
  the old parent's lock whenever the answer came, and the folder had not moved after 60 s. The cache now answers that
  walk.
- At first every call risked the move once. The racing test still saw an ESTALE from `rmdir`: the failed move and a
  wrong guess each used one of its two tries.

- **The traces of those ESTALEs showed a wrong answer.** We had believed that ESTALE makes the kernel begin the call
  again. If it comes in the second path of a rename or link, only that path is walked again. So `mv a/b/f n/f`, just
  after a colleague's `mv a o`, moved `o/b/f`. What a refuted walk reached is now suspect until it is reached anew
  (`mount/trail.h`), and `test_no_answer_is_stale` has three such cases.
- That fix had a fault of its own, which failed the racing test about once in 30 runs under load. A change was refused
  until the wrong name had been looked up again, and a second walk never comes to it if a name before it has changed
  meanwhile. Such a walk now counts.

getcwd sends no request at all, so short of a lease it can only follow. A change through `..` holds the very lock that
the move needs, so it fails with ESTALE until the move is made.

## Fencing

**The problem.** `flock lock sh -c 'update data'`, cut off past its lease, went on to write `data` after the next holder
had.

| Option | |
|---|---|
| Refuse all of that client's changes until the holder lets go | Simple, but one editor with a lock and one outage would make the mount read-only and end every job |
| Those of the holder's Unix session | One `getsid`, but misses a daemon that keeps its lock |
| **Those of processes that have the locked file open, and their descendants** | A walk through `/proc` for each change, only while the mount holds a lock |

The batch names the locks' streams as its `guards`, and the server decides, so a write that was already on its way is
refused too.

## A killed daemon that never ends

Taking a lock drops the file's pages, which waits for a page that is being read, which waits for the daemon. If that
wait cannot be killed, the thread keeps `/dev/fuse` open and nothing ever ends. We reached that state on Linux 7.3 and
it did not hang: there the wait in `fuse_reverse_inval_inode` is killable. We do not count on that in older kernels, and
the walk above has the same hazard in all. So both are done by a thread that has given up the daemon's descriptors.
Without that last step, the test of it hangs.

## O_TMPFILE

libfuse 3.14 does not know the request. It has the layout of a CREATE, so we change its opcode as it is read.

## An append's offset, and two holders of one lock

The kernel sets an append's offset from the size that it last heard. No reply to the write can change it, and `lseek`
sends no request. So it cannot be exact while others append, unless the bytes go where the kernel thinks, which is how
NFS loses them. Close-to-open asks less: that it count what was closed before the `open`. We had written it off as a
limit, and a test of just that promise failed: an open through `/proc/self/fd` looks nothing up, and a lock did not
always refresh the size. Both now make the kernel look the file up, again if it ignores the reply.

The test of appends under a lock still failed, once in 240. We first suspected replies that overtook each other. The
times showed **two clients holding one exclusive `flock`**. The kernel names a lock's owner by the address of the open
file, reports the last `close` without waiting, and gives the same address to the next `open`. The new holder's lock was
granted as one that it had already, and the old holder's release then took it away. Such owners are now named by our own
handles, which are never used again.

getcwd is the same case as an open file: `chdir` confirms the path, and later moves arrive as news. Only a lease, for
which a mover would wait, could do better. But news that was lost left it stale for good. After a gap in the stream the
daemon now confirms the places of all working folders, in one batch.

## Two winners of one rename

An hour of the audit found one room in 5,073 where two clients renamed `a` to `b` and both succeeded. The kernel looks
up the source and then the target, and if they are one inode it returns at once without asking. They were, because the
other client had moved the file in between. Saying that the target is absent would have been wrong whenever we mistook a
source for a target, which FUSE does not tell apart. So the second look-up gets a stand-in for the file, as a folder
that has moved does. That is right in either role, and the server decides. A test that aims at the gap had two winners
in 39 races of 60, and now has none.
