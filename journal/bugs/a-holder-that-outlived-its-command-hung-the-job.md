# A holder that outlived its command hung the job

Bug: fence3
Found by: a tester of the core, with the recorder

**How it showed.** A background process locked a file, printed, and ended within a round trip of the job's command. `ahead run` never returned, and the lock stayed taken.

**Cause.** Three waits made a cycle. The batch with the command's end waited for all dismissed processes to die, the holder's relay among them. That relay's exit
was held until its last change, the unlock, was confirmed. And the unlock was in a later batch, which waited for the first.

**Fix.** No batch waits for a dismissed relay (`Checkpoints::take_lingering`). The other two waits are unchanged.

**Cost.** A batch may be released a moment before a relay that has been killed is gone.

**Test.** `test_a_job_ends_and_frees_its_lock_if_the_holder_ends_before_the_commands_end_is_confirmed`.
