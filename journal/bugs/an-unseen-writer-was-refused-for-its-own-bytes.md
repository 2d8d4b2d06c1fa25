# An unseen writer was refused for its own machine's bytes

Bug: amount2
Found by: a tester of the fixes to the mount

**How it showed.** Where the daemon cannot look at its callers, as under Yama, a program wrote at the end of a file, synced, and wrote there again, while another called `fstat`.
It got ESTALE, and the second write was lost. So did programs of one machine that ran `echo >file` at once. No other client had the file. The fix for m15 had brought this.

**Cause.** A write at a size that the kernel may have is refused if the file is longer. The daemon could note such a size just after a write had made it out of date: that of
a `stat` which began before the write, or the zero of an open with `O_TRUNC`, which the kernel does not keep writers out of.

**Fix.** A size is [noted](../../src/client/fuse/pages/kernel_size.h) under the lock that writes take, and not below both the file's present size and all that are noted already. After a truncation
that a write has crossed, the present size is noted.

**Cost.** None.

**Test.** `test_an_unseen_writer_is_not_refused_for_what_it_has_added_itself` and `test_unseen_programs_of_one_machine_can_rewrite_a_file_at_once` in
`tests/system/mount/test_mount_unseen_callers.py`.
