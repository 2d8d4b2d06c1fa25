# A zygote joined separate opens of one file

Bug: procs7
Found by: a tester of processes

**How it showed.** Three programs had their own opens of a local file, which a plain program had also had. After a wrong guess they shared
one offset, and each read a third.

**Cause.** Programs share a zygote if their `KernelState` is the same, and that knew a file of the kernel's only by its inode and access
mode.

**Fix.** It includes the number of the open description, which inherited and received files have too.

**Cost.** Such programs get a zygote each.

**Test.** `test_programs_that_share_a_zygote_come_back_with_their_own_open_files`.
