# A write returned after a colleague had used up the quota

Bug: rest2. **Fixed in part.**
Found by: the author of the fix for a [full share](a-returned-write-met-a-full-share.md)

**How it showed.** A script opened a file, a colleague took the rest of the quota, and the script's `printf` succeeded. Only `close` gave `EDQUOT`, which a shell ignores.
So it went for a client's first append to a volume that had long been full.

**Cause.** A write waited only if it would not fit in the room that the last verdict had told of, however old that was. With no verdict yet, there was taken to be no quota.

**Fix.** Under a quota a write waits if it is the file's first, or comes after a pause of two round trips, or within 64 MiB of the limit. The first open for writing in a volume asks whether it has a quota.
If a write is refused at `close` all the same, for a quota or a full disk, the next `rename` by which its file would replace another fails.

**Cost.** Under a quota, a round trip more for each file that is written in several calls, and for each line of a slow log. Such a write also waits in an outage. Within 64 MiB of a limit, each write takes a round trip.

**What the first fix widened.** A caller that was killed while its write waited was let go at once, and the write could land on a later save after an outage. That had needed a nearly full quota, and now needed only a quota.
Such a caller now leaves its write behind as it would at a `close`.

**Later.** A write that has returned may [overdraw a quota](../overdrafts.md).

**What remains.** A shell still goes on if the disks' reserve cannot take the write, or beyond the overdraft. That [cannot be fixed](../cannot-fix/rest2.md).

**Test.** `tests/system/mount/test_writes_beside_a_colleagues_quota.py`. The expected failure is the last test of `tests/system/mount/test_writes_to_a_full_share.py`.
