# Removing files filled the servers' disks

Bug: packs6
Found by: a tester of the servers' disks

**How it showed.** While a colleague downloaded a file, each `rm` took room, until all three servers ended. A single server could not start again.

**Cause.** Emptied packs stay while any reader has an older view. Each round of collection took half of what was free just then, so the room halved
until it was gone.

**Fix.** A round has a budget, which counts the packs that are still held, and an absolute floor: see docs/internals/packs.md. Collection goes on when
those packs have gone. A start on a disk that is too full first removes packs that no row names. Never touching the reserve was ruled out: a disk just
above it could then not empty even one pack.

**Cost.** Near a full disk, a round waits up to 0.2 s for readers.

**Test.** `test_removing_files_does_not_fill_the_disk`, `test_a_server_starts_on_a_disk_that_dead_packs_have_filled`.

**Also looked at.** A sweep's marks could fill the disk too, from some 60 million chunks. They now stay in memory there; no test reaches that size. A
loan's hard links keep room as a view does, and only the floor bounds that.
