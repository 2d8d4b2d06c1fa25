# Two small things about plain programs

Bug: uclient2 (fixed in part) and uclient5, both **still open**
Found by: a tester of the clients

**How it showed.** After `exec 8>$TMPDIR/new; sudo true`, descriptor 8 could be read, and `F_GETFL` gave other flags (uclient2). In a removed folder of the share, `sudo` gave 126 (uclient5).

**Cause.** A held creation is an unnamed file that is open both ways, and that very description is handed over. The launcher gives up if it can enter the folder neither by name nor by number.

**Fix.** The file is opened anew through `/proc`, as the program asked, and all holders get that description. The old one stays if it owns a lock, if the supervisor has it, or if the
job has ever asked the kernel for a local lock, since the lock would end with it; and if the file's mode forbids the open.

For the second, a removed folder of
local disk would stand in badly: its `..` leads elsewhere, so `sudo rm -r ../build` would remove the wrong thing.

**Cost.** None.

**Test.** The last three in `tests/system/test_files_of_plain_programs.py`. What is open is expected to fail.
