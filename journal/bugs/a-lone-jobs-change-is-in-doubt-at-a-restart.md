# A lone job's change is in doubt at a restart

Bug: recheck5. **Fixed in part**: the rest is twice1.
Found by: a tester of the fix for [changes that were made twice](a-change-to-an-inherited-file-is-made-twice.md), which caused it

**How it showed.** The daemon was restarted while a job overwrote an inherited file in place, by output or by a long write. The job ended with 125, though nobody else had changed that file.
A `fallocate` of a mapped or inherited file that had been saved gave `EIO`, and so did an `fsetxattr`.

**Cause.** The job's own saved part moves the file's change time, and the older bytes after it then count as a colleague's. `ShareOutput::restore` did not look at that time at all.
Nothing checked whether the file showed a `fallocate`.

**Fix.** Each piece of output keeps the change time that the cache had before it, and is made again if the file still has that. In 24 overwriting jobs with four restarts each, 16 had ended with 125, and then none did.
A `fallocate` succeeds if the file has its size and its zeros, and an `fsetxattr` if the attribute has its value. Neither is made again. The job's message no longer blames a colleague.

**Cost.** A look into the cache, under the job's lock, for each piece of output to the share.

**What remains.** An overwrite of which only the first part was saved, be it one long write or several pieces of output. Older bytes in the rest prove nothing, since a colleague may have put them back,
and the change time has moved either way. To be exact, the servers would have to say which of the dead daemon's batches they have applied. That was not tried.
An `fremovexattr`, or an `fsetxattr` with `XATTR_CREATE`, cannot succeed by its result, as only one of two rivals may. A value of over 4 KiB is not compared.

**Test.** `tests/system/test_lone_changes_at_a_restart.py`, and those of `fallocate` and attributes in `test_changes_made_again_after_a_restart.py`.
The fix for output has none. It takes a write that a stopping daemon refuses, and a paused daemon or a cut link did not bring that about.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
