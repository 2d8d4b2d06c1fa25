# After joining a group, a file in another volume stayed closed

Bug: x3
Found by: the review that listed the bugs

**How it showed.** Alice joined a group and read its file while that volume's server had yet to hear of it. The file gave
`EACCES` until somebody changed it, even after her client restarted.

**Cause.** Its inode was cached with hidden content. The client forgot such inodes only at the first Welcome with the new
groups, and refused hidden content without asking.

**Fix.** It forgets them at every Welcome, and asks again before it refuses hidden content.

**Cost.** A pass over the index at each connection.

**Test.** `test_joining_a_group_opens_its_files_in_every_volume`.
