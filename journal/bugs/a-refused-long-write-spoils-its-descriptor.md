# A large write that a full share had refused left its descriptor failing for good

Bug: remnt9
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** A write of 3 MiB to a full share gave `ENOSPC`, as it should. Once there was room, the same descriptor still gave `ENOSPC` for every write
and for `close`. After a write of one byte it worked again.

**Cause.** The refusal of a call's first part makes `cut_call_short` send an empty write. The full share refuses that too, and since its
parcel is not `is_awaited`, `on_verdict` counts a loss.

**Fix.** The caller waits for the empty write as for its own, so a refusal of that for lack of room counts as no loss.

**Cost.** None: the caller waited for it before too.

**Test.** `test_a_refused_write_can_be_made_again_once_there_is_room`, in
`tests/system/mount/test_writes_after_a_full_share.py`.

**Wrong guesses.** None.
