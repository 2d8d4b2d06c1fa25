# A log in a volume at its quota ended the job

Bug: f18
Found by: the review that listed the bugs

**How it showed.** `ahead run program >log` ended with status 125, and the program never got `EDQUOT`.

**Cause.** Output to the share takes no checkpoint while there is room, which was judged by the first volume.

**Fix.** Before the first such output in another volume, the job appends nothing to the file and waits for the verdict, which
tells of the quota. Near one, each write is made and synced directly.

**Cost.** One round trip for each job whose output goes to such a volume.

**Test.** `test_standard_output_on_the_share_gives_its_program_the_error_of_a_full_quota`.
