# Two small things about plain programs

Bug: uclient2 and uclient5, both **still open**
Found by: a tester of the clients

**How it showed.** After `exec 8>$TMPDIR/new; sudo true`, descriptor 8 could be read, and `F_GETFL` gave other flags (uclient2). In a removed folder of the share, `sudo` gave 126 (uclient5).

**Cause.** A held creation is an unnamed file that is open both ways, and that very description is handed over. The launcher gives up if it can enter the folder neither by name nor by number.

**Fix.** None has been tried. The first needs a new description for all holders, though the supervisor keeps the old one and may hold locks by it. For the second, a removed folder of
local disk would stand in badly: its `..` leads elsewhere, so `sudo rm -r ../build` would remove the wrong thing.

**Cost.** None.

**Test.** The last two in `tests/system/test_files_of_plain_programs.py`, expected to fail.
