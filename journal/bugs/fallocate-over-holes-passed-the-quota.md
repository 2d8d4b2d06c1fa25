# `fallocate` over holes succeeded beyond the quota

Bug: known13
Found by: a review of the known issues

**How it showed.** `truncate -s 64M image; fallocate -l 64M image` succeeded at a quota of 4 MiB, and the writes then failed.

**Cause.** To allocate was only to make the file long enough, and only growth is charged.

**Fix.** The mount counts the holes in the range, and with `FALLOC_FL_KEEP_SIZE` what lies beyond the end. It refuses the call if `df` would show less room than
that. A job leaves those cases to the mount.

**Cost.** A round trip for such a call, and in a job a wait. Linkers that size their output and then allocate it meet that.

**What remains.** The holes are not charged until they are written, so two files can be promised the same room.

**Test.** `test_fallocate_over_holes_meets_the_quota` and `test_fallocate_counts_only_the_holes_in_its_range`.
