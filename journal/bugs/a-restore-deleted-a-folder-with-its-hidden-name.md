# A restore or a clone deleted a folder that had been given its hidden name

Bug: sops4, cserv3
Found by: a tester of the operator's tools

**How it showed.** A user renamed a closed folder of root's to `.f.restoring`, and asked for `f` back. `restore --path` deleted that folder
with all that was in it. `ahead clone` did the same to a folder of its own user's.

**Cause.** Any folder of the right owner under that name was taken for what an interrupted run had left.

**Fix.** A restore's must have the mode 0700, and hold no names but its own two. A clone's has the mode 1700 until it is whole. Anything
else is in the way.

**Cost.** What an interrupted clone of an earlier release has left must be removed by hand, and the message says so (cserv3).

**Test.** `test_a_folder_that_a_user_has_given_the_name_of_an_unfinished_copy_is_not_deleted` in `test_restores.py`.
