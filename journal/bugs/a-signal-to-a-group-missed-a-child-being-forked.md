# A signal to a group missed a child that was being forked

Found by: one of 240 kills of a program that did nothing but fork. With `strace` holding the `clone`, it showed at the first try

**How it showed.** `SIGTERM` to the group ended the parent, and its new child lived on. Under `--wait` there was no child.

**Cause.** The runtime forked with every signal blocked. It looked for a fatal one first, but one that came after that look reached only the parent.

**Fix.** The signals that would end the process are unblocked for the `clone`, so the kernel decides as it does for any program.

**Cost.** Two more calls for each `fork`.

**Not fixed.** By the code, the window stays for `vfork`, and for a program that has had threads, whose fatal signals the runtime catches.

**Test.** `test_a_signal_to_a_group_misses_no_child_that_is_being_forked`.
