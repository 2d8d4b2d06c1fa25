# On a shared host, a look-up unmounted what another user had on a file (partly open)

Bug: known16
Found by: the review that listed the bugs

**How it showed.** Alice's sandbox had a bind mount on a file. Eve's `ls -l` took it away, and the sandbox then wrote the file that it was to hide.

**Cause.** Each user has a node of their own for a file, and the kernel has one entry for its name. When a look-up gives another node, `d_invalidate`
detaches the mounts on that entry.

**Fix.** The target of `mount` or `move_mount` gets the node that all users share for a program, through which nobody can write. Others' looks, reads
and watches then find that same node.

**What was weighed.** To give the others Alice's own node would cover writers too. But then her watch would hear them, and pages that they fill would
be hers to read after she has lost the right. To refuse them would let anybody close a file to its writers by mounting on it.

**What remains.** A writer on the host needs a node of their own, and so still ends the mount, as does an open from outside the sandbox after the
content has changed. That now holds for the sandbox's own user too, outside it. A target that is named through `/proc/self/fd` is not recognised. A
name that is refused to one user can still be dropped for all. A mount of the share for each user would end all of these.

**Cost.** None for other files.

**Test.** `test_another_user_of_a_shared_host_unmounts_nothing_of_mine` and `test_a_file_stays_covered_while_another_user_reads_it`. The like test
with a writer is an expected failure.
