# A hard link elsewhere shut a user out of an open file

Bug: rights7
Found by: a tester of rights

**How it showed.** A user had files open in a folder of mode 0711, and their owner ran `cp -al` on it. Reads gave `ESTALE`, a returned
append was lost, and the snapshot's copy was closed for good.

**Cause.** There a handle must be no older than the name. The row had one version for all its names, which every link or unlink raised.

**Fix.** When a file with several names gains, moves or loses one, each folder that holds a name keeps the version that it had. Only a
folder that loses one of its names, or gets its first, takes the new one.

**Other ways.** Not raising the version at a link needs no new member. But an old handle would then reach the file through a new secret
name, after its old folder had been closed.

**Cost.** A few bytes for each folder of a file with hard links, from format version 12. A snapshot's copy that an earlier release has
closed stays so.

**Test.** `test_a_hard_link_elsewhere_shuts_nobody_out_of_an_open_file`, and `test_a_file_with_hard_links_can_still_be_hidden` for the other
side.
