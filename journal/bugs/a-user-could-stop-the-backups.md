# A user could make the share look half restored, and so stop the backups

Bug: bserv7 (made by the fix of sops13, and never released)
Found by: a tester of that fix

**How it showed.** A user who could write to the share's root renamed root's empty `lost+found` to the name of a restore's marker. Every backup was refused.

**Cause.** A marker was any such folder of root's with nothing but records in it, which is true of an empty one.

**Fix.** A restore makes its marker with a first record, and an empty one does not count.

**Cost.** `backup` does not notice an earlier release's restore that stopped just after the root volume.

**Test.** `test_a_user_cannot_stop_the_backups_by_renaming_a_folder_of_roots`.
