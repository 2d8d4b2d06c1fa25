# A hung follower said that it was healthy

Bug: health1
Found by: a developer, while fixing `cluster status`

**How it showed.** `/health` gave 200 on a follower whose file system hung, while nobody wrote.

**Cause.** It went by the vote, which a quiet follower keeps, and not by the probe of the disk.

**Fix.** It asks the probe first.

**Cost.** None.

**Test.** `test_the_health_of_a_follower_says_that_its_disk_hangs`.
