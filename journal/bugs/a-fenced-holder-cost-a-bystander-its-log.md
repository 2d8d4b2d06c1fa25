# A fenced holder cost a bystander its lines in a log

Bug: sclient8, bmount8
Found by: a tester of the clients

**How it showed.** `flock L cmd >>log` lost its lock in an outage. Another program on that mount, which only appended to the same log, lost its lines too, and
its descriptor gave `EIO` from then on.

**Cause.** All of a file's writes go in one stream, and a batch had the guards of all its writers. Each loss was charged to every open descriptor.

**Fix.** A write waits for the file's unsaved ones if they count on other locks than it does. A loss that comes of another file's lock is not charged to a descriptor that
only writes, and had no part in it. One that reads too still gets `EIO`, since it may have built on the lost bytes, or could save them again through a mapping.
So does every `fsync`, which answers for the whole file. The first form of this fix let that succeed (bmount8).

**Cost.** A round trip whenever writers under different locks take turns at one file of one mount: 400 such lines at 60 ms took 6.1 s, and 1.3 s before.

**Test.** `test_a_fenced_holder_of_another_files_lock_costs_a_bystander_no_line` and the test after it, in `tests/system/mount/test_mount_logs.py`.
