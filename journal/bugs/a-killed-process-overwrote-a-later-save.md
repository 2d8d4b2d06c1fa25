# A killed process of a running job overwrote a later save

Bug: known1
Found by: a review of the known issues

**How it showed.** A writer in a job was killed from outside and seen gone. A colleague saved the file, and the dead process's write landed on that: 10 times of 10 over 60 ms, and after an outage of any length.

**Cause.** The sequencer did refuse the batch, as late. The supervisor then sent it again with a later date or none, without asking whether its maker had lived that long.

**Fix.** A killed process gets no later date: it goes back to its first open guess, and dies there. Steps that go without a date, since a colleague keeps reading the file, now have `alive_at`,
which only another's change makes late. A process whose changes can have neither takes the exit keeper's hold, as one that has outlived its command always did. That is a very large one, or any while dates are paused.

**A wrong first try** dropped the steps of a command that Ctrl-C had ended, although a colleague had only looked at the file. Those are promised to be saved, and `test_interrupts.py` said so.
They now keep their first date as `alive_at`, and go back only if that fails.

**Not built.** A hold for every process that changes anything. Each compiler would ask the keeper three times, each rollback would fence the job, and the hold rests on a clock.

**Cost.** A process is rolled back if a colleague changes its file during three round trips running. A very large writer that is killed in an outage stays until the link is back.

**What remains.** If nobody has used the file meanwhile, the dead process's last writes are still saved, as on the mount. A very large process's appends always are.

**Test.** `test_a_killed_process_of_a_running_job_changes_nothing_once_it_has_gone`, and the two after it.
