# `..` led to the old parent of a folder that was moved out of reach

Bug: vmount7, wlate3. **vmount7 is fixed, unless the old parent is closed or removed too. wlate3 is open.**
Found by: a tester of the fix for bmount7

**How it showed.** A colleague moved the working folder into one that is closed to its user. `rm ../file` on the mount then removed the old parent's file. It did so before that fix too.

**Cause.** The kernel answers `..` itself, and the daemon checks that by a guess about the working folder. It made none about a folder that is out of reach, and the servers do not say
whether that has been closed from above or removed and collected, when the parent is right, or moved, when it is not.

**Fix.** For such a folder the daemon asks the kernel's parent whether it still has it under its last name. If the parent answers, and has not, the guess is made, and the call fails with `ESTALE`.
A first version did that also to a folder that had been removed on this mount and then collected. So the daemon now remembers which of the kernel's folders it knows to be removed.

A parent that is closed or gone cannot be asked. No file in it can be reached either, but `../..` still climbs through it. To refuse that would stop `..` below a folder that is merely closed.

**Cost.** A round trip more for each folder out of reach that a path climbs from. `..` also gives `ESTALE` in cases that look like such a move (wlate3): the folder was renamed within a parent of mode 0711,
or removed from one, or lay in a snapshot that has been deleted, or it was removed and collected without this client's hearing of it, as in an outage longer than `orphan_grace`.
A tester of this fix found those. The fix stays, since an error is better than the wrong file.

**Test.** In `tests/system/mount/test_mount_folders.py`: `test_dot_dot_does_not_lead_to_the_old_parent_of_a_folder_that_was_moved_out_of_reach` and the two after it. What is left is an expected failure there.
