# Claiming a folder's lock at its open

**The problem.** The kernel grants a `flock` of a folder by itself and sends no request. The first cure read `/proc/PID/fdinfo` before each request, and made the holder's next call wait for the servers
([its account](bugs/a-folders-flock-stays-in-the-kernel.md)). So `flock -n` could succeed beside a colleague's lock (known14), a job that was already running did not wait at all (daily4),
and the wait came inside a request that held a folder locked in the kernel (cover6). It also needed two caps, and missed undumpable holders.

**The rule now.** From before an open of a folder is answered until its last close, either this machine holds the lock on the servers (it has *claimed* the folder), or the daemon holds
it in the kernel (a *stand-in*). Whoever the kernel grants it to therefore has it everywhere, and any wait is inside `flock`.

The plan was that and no more, at +50/−300 lines. Reading it against jobs, shared hosts and ordinary openers showed four holes. None of the rejected options below was built.

| Hole | Options | Chosen |
|---|---|---|
| A job or another user holds the kernel's lock under a server lock of their own. A plain opener can then get neither claim nor stand-in, and is handed the kernel's lock the moment that they unlock | Make its open wait: `flock -n` would hang. Have jobs lock through the mount: a restart would end a whole `ahead shell` for one child's lock, and users would still have separate clients | Locks of one mount do not conflict on the servers. The mount's random number travels in a flock's unused `offset`, so no format changes, and an older server merely refuses |
| Two workers open a folder once and then lock it in a loop. The second machine would wait until the first had exited | Give the claim up now and then: `flock -n` would fail with no other machine about | The holder asks twice a second whether anybody has waited a second, and then gives the claim up as soon as it can take the stand-in |
| A claim is a lock, so a restart or a long outage would fence every program that merely has a folder open, and each job that has inherited one | Accept it: Go programs and `exec 9<DIR` open folders so | A folder guards a change only while `fdinfo` shows its lock. That answer is not cached for a process that has a claimed folder open |
| When the daemon ends, so does its stand-in, and a waiter gets the lock | | The note that fences holders after a restart is written at the open, claimed or not |

If jobs on two machines share the lock, an opener beside them takes a shared claim and a shared stand-in. That is never given up for a waiter, since the kernel drops a lock before it strengthens it.
Only if a program holds the kernel's lock with no server lock, as after `opendir`, and a colleague has the claim, does the open itself wait.

**What it costs.**

- An open without `O_NONBLOCK` takes a logged round trip, where it took one that was not logged. Its close takes another, for which only the next such open waits.
- `flock -n DIR` fails while another machine has the folder open that way, and `flock DIR` waits one or two seconds. Plain programs' shared locks take turns between machines.
- Two machines that both keep one folder open hand its claim back and forth for as long as they do.
- It deleted no lines on balance: the claims and their hand-over are as long as the search of `/proc` was. No request reads `/proc` for a folder any more, unless its caller has a claimed one open.

**What is left** has its proofs: [`opendir`](cannot-fix/known14.md), and [a lock that outlasts its holder](cannot-fix/cover7.md).
