# Stores to a group that was down stopped the whole mount

Bug: mnt9
Found by: a tester of the mount

**How it showed.** With 1,000 dirty pages of a mapping in such a group, no file of a healthy volume could be read or run.

**Cause.** The kernel had at most 256 background requests on their way for the whole mount, and a write of pages is answered only once it is saved.

**Fix.** The mount asks for 65,535. Writes of pages and releases wait in the daemon's own queue instead, where each volume is sure of some threads.

**Cost.** Those that wait are copied to the daemon's memory. The kernel's limit on dirty pages bounds that.

**What remains.** For a daemon that is not root's, the kernel lowers the number to `max_user_bgreq`, which depends on the machine's memory.

**Test.** `test_stores_to_a_group_that_is_down_stop_no_other_volume` in `tests/system/volumes/test_work_beside_a_group_down.py`.
