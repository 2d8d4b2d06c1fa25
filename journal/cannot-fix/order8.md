# A job can miss what an outsider has just done to it (order8)

This proves a price, and no impossibility. An exact client must wait or fork at every step that others can see. We have chosen not to pay that.

**What happens.** A process makes a change, which is held, and goes on. An outsider signals it or changes its limits, and then finds the change absent. The process has gone past the change without having been signalled.
The signal is not lost: it acts at a later point than in any run that waited.

**Test.** `test_a_look_at_what_an_outsider_has_done_to_the_job_follows_the_change_before_it`.

**The way round.** `ahead run --wait`. Or have the outsider wait until it sees the job's change, or tell the job through a file, a pipe or a socket, which are ordered.

**Proof.** Let a process make two visible steps, A and then B, where B is whatever its handler has not prevented.

1. Nobody can delay or refuse an outsider's `kill` or `prlimit`, or know that one is coming.
2. Let the signal come when A has been sent or released but is not yet visible. A can no longer be taken back, unless the servers log it first and publish it only on a second word from the client. The signal can then come after that word instead.
3. The outsider may now find A absent. In every run that waits, the handler has then run before B.
4. So the client must either not have run past A, or be able to return to a point between A and B. If A and B are sent together, it must be able to withdraw both, and then has the same problem with the next step.
5. A handler can run between any two instructions, so there is no call at which to do this only for programs that look. `make`, shells and compilers all have handlers. Replay cannot rebuild that point, since divergence cannot always be caught.

So each visible step needs a wait, which is `--wait`, or a checkpoint. Now one checkpoint serves all of a process's steps in a batch. We have not measured a fork for each.

**A part could be had more cheaply.** The servers refuse a dated batch if somebody has found its change absent since the date. The supervisor could then roll back a process that has been signalled meanwhile.
That would pass the test, and leave output, local files and undated batches as they are. It was not built.
