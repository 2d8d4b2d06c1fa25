# A bad pointer crashed a program that ignores faults

Bug: jobs9
Found by: a tester of the fixes to a job's ordering and local files

**How it showed.** A program that ignored `SIGSEGV` wrote from a bad pointer to its standard error, and died where Linux gives `EFAULT`. The
[fix for k5](buffer-that-goes-during-a-write.md) brought this.

**Cause.** A write to an inherited stream now copies its bytes before anything has tried them, and such a program's faults cannot be caught.

**Fix.** The kernel is asked about the bytes first in that case.

**Cost.** One more system call for each write of such a program.

**Test.** `test_wild_pointers_give_efault` in `tests/system/files/test_posix.py`.
