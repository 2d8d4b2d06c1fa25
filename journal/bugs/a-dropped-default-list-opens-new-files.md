# A default list that an import drops opens new files

Bug: seat4
Found by: a tester of shared hosts and rights

**How it showed.** A folder of mode 0755 has a default list of over 128 entries that gives others nothing. `ahead import` says that it has left the
list out, and exits with 0. Anybody can read the files that are then made there.

**Cause.** By the code: `CopyRights::fit_lists` clears a default list that does not fit, so the umask takes its place. An access list gets a narrower
mode instead. It does the same if the destination keeps no lists.

**Fix.** None yet. Keep a default list of three entries, from `mode_in_place_of`. Where no list can be kept, narrow the folder's own mode to that.

**Test.** `test_a_default_list_that_is_left_out_opens_no_new_file`, an expected failure.
