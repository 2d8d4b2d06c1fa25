# A bad sector made a store impossible to copy

Bug: packs1
Found by: a tester of the servers' disks

**How it showed.** Two servers had each mended one sector. The third lost its disk, and every copy failed with "cannot read ID.pack".

**Cause.** Mending moves the chunk and leaves the pack. A loan is of whole files, and ended at any failed read.

**Fix.** The lender reads such a slice sector by sector, logs it, and gives zeros for the bad ones. Every chunk has a checksum, so the borrower mends
any that was live. Collecting the pack would not have been enough: nobody ever reads a sector of dead bytes.

**Cost.** None.

**Test.** `test_a_lost_disk_is_refilled_after_bad_sectors_have_been_mended`.

**Also looked at.** Added servers and moves of volumes use the same lender.
