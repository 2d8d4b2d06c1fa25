# A look-up of a volume that was down locked the folder above

Bug: edge1
Found by: a run of ordinary tests with an unrelated group down

**How it showed.** A program on the plain mount waited for a volume that its kernel had not yet looked up. Nobody could then make a file through that mount
in the folder that holds the volume's name.

**Cause.** Linux holds the folder's lock, shared, during the first look-up of a name, and the answer waited for the root's inode from the group that was down.
A whole path is fetched at once, so with a cold cache the look-up of an earlier name waited too, and locked a folder further up.

**Fix.** The mount's fetch of a name ends where the path enters another volume, and the rest arrives by itself. A root's first look-up confirms only its name,
and gives the cached attributes or those of a closed folder. The kernel keeps none, so the caller waits in its next request, where it holds no lock above.

**Cost.** A round trip more for the first `stat` or listing of a volume's root.

**What remains.** A look-up still waits if no request need follow it: for a watch, a mount, an `O_PATH` open, a path that goes on with `.` or `..`, and a caller that the daemon cannot inspect.

**Other ways.** To answer the waiting request from another thread, once the outage is known, would drop the guesses about the earlier names of its path.

**Test.** `test_a_file_is_made_beside_a_volume_that_somebody_waits_for` in `tests/system/volumes/test_names_beside_a_volume_that_is_down.py`.
`AHEAD_GROUP_DOWN=on` runs any test of a single server beside such an outage.
