# A default list that an import drops opens new files

Bug: seat4
Found by: a tester of shared hosts and rights

**How it showed.** A folder of mode 0755 has a default list of over 128 entries that gives others nothing. `ahead import` says that it has left the
list out, and exits with 0. Anybody can read the files that are then made there.

**Cause.** `CopyRights::fit_lists` clears a default list that does not fit, so the umask takes its place. An access list gets a narrower
mode instead. It does the same if the destination keeps no lists.

**Fix.** A default list of three entries takes its place, which gives nobody more than it did. Where the destination keeps no lists, the folder itself is closed to its
group, or to others, if the list kept any of them from reading new files.

**Cost.** In that last case they also lose the files that are there already. The warning names the folder. That case has no test of its own.

**Test.** `test_a_default_list_that_is_left_out_opens_no_new_file`.
