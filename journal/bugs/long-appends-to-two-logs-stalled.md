# Long appends to two logs waited for each other

Bug: m22
Found by: the review that listed the bugs

**How it showed.** Two clients each made long appends to two logs. All stalled for 15 s, and the first two ended short.
The first reproduction seldom failed, since most of its first appends fitted in the budget. With 400 MiB each it fails
on the old code.

**Cause.** Each client's 64 MiB of unsaved writes was full of those that waited for the other's call, so the rest of its
own call found no room.

**Fix.** The rest of a call that has begun waits only while its own file has 8 MiB unsaved.

**Cost.** Memory: up to 8 MiB over the budget for each file with such a call.

**Test.** `test_a_long_append_goes_on_while_writes_that_wait_for_another_fill_the_budget` in
`tests/system/mount/test_mount_long_writes.py`.
