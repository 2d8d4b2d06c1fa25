# Its own notice stopped the supervisor

Bug: term8, term9
Found by: a tester of a job's input and output

**How it showed.** In an outage, a job whose standard error was a full pipe or a file of the share heeded neither `--patience` nor
`SIGTERM`.

**Cause.** The notice was a blocking write on the main thread. On the share it was an unsaved write, for which every exit then waited.

**Fix.** A thread writes it, and is waited for at most 2 s. A log on the share gets the line when the outage is over. A line of the job's
own that is just being saved there still holds up the exit.

**Cost.** A job that gives up in an outage leaves no message in a log on the share, but only its status.

**Test.** `test_a_job_whose_errors_go_to_the_share_can_be_ended_in_an_outage`, and the next.
