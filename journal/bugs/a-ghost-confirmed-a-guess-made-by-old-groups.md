# A folder's ghost confirmed a guess that was made by old groups

Bug: rights12
Found by: a tester of rights

**How it showed.** A user left a group while their link was cut. Their job was told that it could write to that group's folder above its volume, and
saved the answer.

**Cause.** `Territory` confirms such guesses from its copy of the folder, and did not look at the batch's doubted groups, as `Transaction::holds`
does.

**Fix.** It leaves a doubted guess to the folder's own volume.

**Cost.** A question to that volume, just after a change of groups.

**Test.** `test_a_job_is_rolled_back_if_it_judged_a_folder_above_its_volume_by_old_groups`.
