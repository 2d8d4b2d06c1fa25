# An unlock reported a lost write to the wrong holder

Bug: remnt5
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** Two programs on one mount each locked a byte of one file. One wrote to another file, and a quota refused that after the write had returned.
The other, which had written nothing, unlocked first and got `EDQUOT`. The writer's unlock then succeeded.

**Cause.** Read, not confirmed. `OpenInode::lost_under_` is kept by the locked file's stream, which all holders on a mount share, and `report_loss_under` erases
it for whoever asks first.

**Fix.** None yet. Keep the writers of a lost parcel with its guard. Report and erase the loss only for a releaser that is one of them or of their family.

**Test.** `test_of_two_holders_the_one_whose_write_was_lost_is_told_at_its_unlock`, in
`tests/system/test_unlocks_and_others_writes.py`.

**Wrong guesses.** None.
