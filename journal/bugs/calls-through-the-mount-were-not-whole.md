# A job's calls through the mount lost writes, locks and progress

Bug: bfiles1, bfiles2, bfiles3, bfiles4, bfiles6
Found by: a tester of the fixes to a job's files

**How it showed.** Threads overwrote each other's writes to one descriptor (bfiles1). An unnamed file could not be linked (bfiles2). With a timer that was faster than the
link, a `write` or `mkdir` never ended (bfiles3). An `fcntl` lock on an inherited file ended at a write through another descriptor (bfiles4). The first three had been
confined to mapped and contended files, until every change of a process with such a lock went through the mount.

**Cause.** Such a call opens the file by its number, and gives the kernel the offset. Other threads ran until it took the offset back. The kernel links only the unnamed files
that it has made. A signal that came during the open started the call over. And any close ends a process's locks on that file.

**Fix.** No other thread runs during a call that uses the offset. The job links its unnamed files itself. Handlers wait for the end of a call on files, as on a local disk, but
for those of signals that ask the program to end. The open has flags that tell the mount to keep the locks at its close.

The offset of a local file is kept in the same way, and a copy heeds a mount that has been made read-only (bfiles6).

Such a timer also starved a `splice` between the share and an outsider's pipe, since handlers cannot wait for a call that may block for good (bfiles6). The wait for the pipe
now comes first and by itself, and handlers wait only for the rest.

**Cost.** A process's other threads stand still for such a write, if they make a call.

**Test.** `tests/system/files/test_calls_through_the_mount.py`.
