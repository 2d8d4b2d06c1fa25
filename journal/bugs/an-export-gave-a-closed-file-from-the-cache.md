# An export gave a closed file from the cache

Bug: rights13
Found by: a tester of rights

**How it showed.** `cat` was refused, but `ahead export` wrote the file's older bytes, and said "Verified".

**Cause.** A listing leaves out the inodes that the user cannot reach, and the export took those from the cache unchecked.

**Fix.** The tool asks the servers for each inode that a listing may not have brought. That also covers the top folder and the root of another volume,
whose modes could be stale in the same way. A refusal concerns that entry alone, so its readable siblings are copied. Having the listing call such
inodes gone was rejected: the mount would forget files that it has open by another name.

**Cost.** A user other than root who exports a snapshot pays a round trip for every 512 entries.

**Test.** `test_an_export_gives_only_what_cat_would`.
