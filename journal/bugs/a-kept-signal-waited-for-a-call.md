# A signal that a rollback had kept waited for the next call

Bug: reout4
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** A program made a wrong guess, set a handler, and computed or waited in `sem_wait`. A signal came before the verdict.
After the rollback the handler ran late, and a loop of 4 s finished as if no signal had come. 0.3.0 does not have this bug.

**Cause.** From reading the code: `set_action()` no longer redelivers. `follow_rule()` in `syscalls/dispatch.cc` does so only at the next
trapped call, and otherwise `send_overdue_signals()` after 5 s.

**Fix.** Once every kept signal has its handler, the supervisor sends them at its second round of housekeeping, unless a call comes first.
Within `sigaction` would be too early, since bash stores the old handler only afterwards.

**Remains.** Such a signal is late by those two rounds, and by 5 s while another kept one has no handler yet.

**Test.** `test_a_program_that_sets_a_handler_and_computes_gets_its_signal_after_a_rollback`.
