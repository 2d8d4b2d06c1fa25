# `ahead run` stayed stopped after its job had been ended

Found by: running an old reproduction again, which held a command with `SIGSTOP` across a restart

**How it showed.** A command was stopped by its own pid, and `ahead run` stopped with it. The daemon then died, and the job was ended for its writable mapping. `ahead run` stayed stopped, and its caller waited for ever.

**Cause.** The supervisor continues `ahead run` when the command runs again or ends. But when it gives the job up it exits without hearing of that end.

**Fix.** It continues `ahead run` on that way out too. A supervisor that is itself killed with `SIGKILL` cannot, so `ahead run` then needs a `SIGCONT`.

**Test.** `test_ahead_run_ends_with_a_job_that_loses_its_lock_while_its_command_is_stopped`.
