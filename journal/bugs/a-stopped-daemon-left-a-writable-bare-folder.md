# A daemon that stopped under a job left a writable bare folder

Bug: known8
Found by: a reading of the code, and then a tester of the known issues

**How it showed.** Root's daemon was stopped under a job, below a read-only folder. A plain program wrote to the bare mount point with
status 0, and the next mount hid that file.

**Cause.** The daemon left a dead mount only if it could swap two folders beside it. Root's next daemon has another way, and root writes to
a bare folder whatever its mode.

**Fix.** The rule is turned round. Under jobs the dead mount stays, unless this daemon has itself made the bare folder read-only and the
next could not replace the mount.

**Cost.** Where neither way works and the bare folder would take writes, the next daemon asks for `fusermount3 -uz`, as it does after a
kill.

**Elsewhere.** A mount that hides local files, or lies on another user's folder, had the same hole.

**Test.** `test_a_plain_program_does_not_write_beneath_the_mount_of_a_stopped_daemon`.
