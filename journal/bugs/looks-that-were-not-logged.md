# Asking for a local file's place or its holes was no look

Bug: order7
Found by: a reading of the fix for outputb4, which tried thirty ways to look

**How it showed.** A job raised a flag and then called `getcwd` on local disk. An outsider moved that folder and then found no flag, yet the job had the old
path. So it was with the links in `/proc/self`, and with `SEEK_HOLE` in a file that the outsider had made longer.

**Cause.** These answers came from the kernel, with no entry in the log of looks.

**Fix.** Each logs a look, at the path that it gives or at the file.

**Cost.** One more walk for such a path, while the process has anything unconfirmed.

**Test.** The last four cases of `test_a_look_follows_the_change_before_it` in `tests/system/local_disk/test_order_of_uncommon_local_reads.py`.
