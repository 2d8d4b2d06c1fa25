# A terminal that stalled and was closed ended a job that should have lived

Bug: reout5
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** A script that goes on when its output fails wrote to a terminal that took nothing and was then closed, as when ssh loses
its connection. The job was ended with status 125 and its result was never saved, though its output was not relayed. So it was with a pipe
that another writer had filled. 0.3.0 does not have this bug.

**Cause.** From reading the code: A terminal is taken to have room for 16 KiB however much it holds already. `write_pieces()` in
`output/streams.cc` now sets `first_lost` for output that is not relayed, so a later overwrite ends the whole job.

**Fix.** A backlog that a terminal loses by hanging up no longer ends the job. Linux drops what such a terminal had accepted too, and tells no writer, and how much that is depends on when its reader last read.
A pipe's room is known, so a full one still gives 125.

**Rejected on paper.** A smaller figure for the room only moves the limit: a pseudo-terminal does not tell what it holds. Making such output a guess needs more than
a flag, since a terminal cannot refuse a write whole, as a pipe can. The writer would have to keep its checkpoint until the backlog has left.

**Test.** `test_a_script_that_ignores_failed_output_outlasts_a_terminal_that_stalls_and_is_closed`.
