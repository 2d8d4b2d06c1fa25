# `df` shows room on a share that refuses every write

Bug: disk6
Found by: a tester of full, slow and failing disks

**How it showed.** Every write gives `ENOSPC`, and `df` shows the whole reserve as available, which is up to 1 GiB. If two disks of three are nearly full, it
shows all that is free on the third, however much that is.

**Cause.** `FetchSpace` is answered with `Store::space()`, the plain `statvfs` of the server that answers. Refusals go by the reserve, and by
the majority.

**Fix.** The answer leaves out the reserve, and is 0 while writes are refused. Until then it is still the room of the server that answers, and not the
majority's.

**Cost.** Jobs allow for the reserve too, so they take checkpoints for writes 1 GiB sooner.

**Test.** `test_df_shows_no_room_once_nothing_can_be_written`, in
`tests/system/server_disks/test_disk_reserve.py`.
