# A look-up of a volume that is down locks the folder above

Bug: edge1 (open)
Found by: a run of ordinary tests with an unrelated group down

**How it showed.** A program on the plain mount waited for a volume that its client had never used. Nobody could then make a file through that mount
in the folder that holds the volume's name.

**Cause.** By reading: Linux holds the folder's lock, shared, during the first look-up of a name, and the answer needs the root's inode from the group
that is down. The hang went when a job waited there instead.

**Fix.** None yet. The look-up could be answered with stand-in attributes once the outage is known, so that the caller waits in its next request. The
fetch that is already under way must be left behind for that.

**Test.** `test_a_file_is_made_beside_a_volume_that_somebody_waits_for` in `tests/system/test_everyday_work_in_anothers_outage.py`.
`AHEAD_GROUP_DOWN=on` runs any test of a single server beside such an outage.
