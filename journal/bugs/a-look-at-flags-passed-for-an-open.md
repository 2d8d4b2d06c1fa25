# A look at a file's flags passed for an open

Bug: libs2
Found by: a reading of the kernel's source

**How it showed.** After `FS_IOC_GETFLAGS`, an `open` read the bytes from before a colleague's save.

**Cause.** For that call the kernel sends an OPEN and a RELEASE of its own, and drops no pages. The daemon took the RELEASE for proof that they had gone.

**Fix.** That OPEN has no flags at all, and no FLUSH follows it. Such a handle proves nothing. Going by FLUSH alone would have made every run of a program read
it afresh, since `execve` sends none.

**Cost.** None.

**Test.** `test_an_open_shows_a_colleagues_save_after_a_look_at_the_files_flags`.
