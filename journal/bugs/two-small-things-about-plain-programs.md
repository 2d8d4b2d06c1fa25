# Two small things about plain programs

Bug: uclient2 (fixed in part) and uclient5, both **still open**
Found by: a tester of the clients

**How it showed.** After `exec 8>$TMPDIR/new; sudo true`, descriptor 8 could be read, and `F_GETFL` gave other flags (uclient2). In a removed folder of the share, `sudo` gave 126 (uclient5).

**Cause.** A held creation is an unnamed file that is open both ways, and that very description is handed over. A removed folder has no name to enter it by, and
the launcher crashed when it turned to the number, for which it read the memory of a job that it is no part of.

**Fix.** The file is opened anew through `/proc`, as the program asked, and all holders get that description. The old one stays if it owns a lock, if the supervisor has it, or if the
job has ever asked the kernel for a local lock, since the lock would end with it; and if the file's mode forbids the open.

For the second, we tried sending the launcher the path by number. The program then started, but in `x/y/b` its `../n` was missing and its `../../n` was the file at the top of the
share, so `sudo rm` would remove the wrong thing. A removed folder of local disk would have the wrong `..` too. So the refusal stays, but nothing crashes and the message names the reason.

**Cost.** None.

**Test.** The last four in `tests/system/jobs/test_files_of_plain_programs.py`. What is open is expected to fail.
