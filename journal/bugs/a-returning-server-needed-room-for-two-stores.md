# A returning server needed room for two stores

Bug: c15
Found by: the review that listed the bugs

**How it showed.** Once the share filled half the disk, a server that had been away for long ended with ENOSPC at each
start.

**Cause.** It kept its useless store while it copied another.

**Fix.** If the copy would reach into the disk's reserve, and a majority of the others durably hold newer stores, its
own is removed first. Without that majority it waits.

**Cost.** None.

**Test.** `test_a_server_that_was_away_rejoins_though_its_disk_is_half_full`.
