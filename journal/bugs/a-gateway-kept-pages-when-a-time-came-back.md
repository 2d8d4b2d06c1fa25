# A gateway kept old pages when an earlier time came back

Bug: C5
Found by: a second reader of the gateway

**How it showed.** Only by reading. The kernel ignores attributes that another request has overtaken. If it ignored one change of a file, and the next restored the size and time from before, it kept its pages.

**Cause.** The daemon left the drop to the kernel whenever the size or time differed from the last that it had *sent*, which need not be the last that the kernel took.

**Fix.** It leaves the drop to the kernel only if the time is later than all that it has sent.

**Cost.** A needless drop at each change of a file whose time has been set back.

**Test.** `exported_nodes_test.cc`. The kernel's part was not forced, and no NFS server was run.
