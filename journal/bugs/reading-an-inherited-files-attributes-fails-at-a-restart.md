# Reading an inherited file's attributes fails at a restart (open)

Bug: closing3
Found by: a tester of the fixes to jobs

**How it showed.** A job's `fgetxattr` or `flistxattr` of an inherited file gave `ECONNABORTED` if the daemon was killed during the call, and `EIO` if it was stopped.
A file that the job had opened itself was not affected.

**Cause.** Presumably that of daily3: nothing repeats a call that is passed to the mount.

**Fix.** None yet: it is open.

**Test.** `test_inherited_attributes_at_a_restart.py`.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
