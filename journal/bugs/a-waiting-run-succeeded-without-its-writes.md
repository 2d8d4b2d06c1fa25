# `ahead run --wait` ended with 0 though a write was lost

Bug: a13
Found by: the review that listed the bugs

**How it showed.** An outage outlasted the client's patience while a shell under `ahead run --wait` wrote a file. The write
was lost, and the status was 0. The same held for a plain program inside a job.

**Cause.** On the plain mount only `close` hears of such a loss, and neither a shell nor `exit` looks at its result.

**Fix.** When a `close`, or the writing of a mapping's pages, reports a loss, the daemon notes it for every job that the
process descends from. `ahead run` asks when its command has ended, and turns a status of 0 into 125, with a message. A
process whose parent has died no longer descends from the command, and is not counted.

**Cost.** A program that does notice the error of `close`, and carries on, also makes `ahead run --wait` end with 125. Added
fields in the messages between a job and its daemon.

**Test.** `test_a_waiting_run_does_not_succeed_without_its_writes`,
`test_a_waiting_run_answers_for_a_lost_store_to_a_mapping_and_for_nobody_elses`.
