# A `flock` of a folder that was opened as `opendir` does holds on one machine only

**What happens.** On the plain mount, a program opens a folder with `O_NONBLOCK`, as `opendir` and `fts` do, and locks it. That keeps out this machine's programs and jobs, but not a colleague.

**The way round.** Open it without that flag, as `flock DIR` and `exec 9<DIR` do, or lock a file. In a job, any open will do, unless a plain program takes the lock.

**Proof.** It cannot be cured unless every listing pays for it.

1. FUSE has no request for a lock on a folder. The kernel grants it from its own table, at any time between the open and the close.
2. So the lock can hold across machines only if, before it answers the open, the daemon has either the servers' lock or the kernel's.
3. `opendir` followed by `flock` and `opendir` followed by `readdir` send the same request, from the same system call with the same flags. Whatever the daemon does for the first, it does for `ls`.
4. With the servers' lock, each folder that `ls`, `find` or a glob lists costs a logged round trip, where a read lease now makes it free, and `flock -n DIR` fails whenever anybody on another machine is listing `DIR`.
5. With the kernel's lock, `flock -n` after `opendir` always fails, as does any other `flock -n` on that machine during a listing.

Both are refusals or waits that ordinary tools meet all day, to protect a rare one. Neither was built.

**Test.** `test_flock_refuses_a_folder_that_was_opened_to_be_listed`, an expected failure.
