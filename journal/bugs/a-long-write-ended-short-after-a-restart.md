# A long write ended short after a restart of the daemon

Bug: fence1
Found by: a tester of failover, moves and locks

**How it showed.** A job was stopped in the middle of one `write` of 48 MiB, and its daemon was killed and started. The `write` then returned 2 MiB, though nobody else had used the file. In 0.3.0 it is finished after 15 s.

**Cause.** Read, not confirmed. The sequencer lets a new stream finish a write only if the old one is fenced or has ended. A job that rejoins fences its old stream only in volumes where it has an unanswered batch, and here it had none.

**Fix.** A job that rejoins also fences its former stream in the volume of a long write whose last piece is not confirmed. That costs one round trip
at a restart.

**Test.** `test_a_long_write_is_finished_though_none_of_its_parts_was_on_its_way_at_the_restart`, in `tests/system/restarts/test_long_writes_across_restarts.py`.

**Wrong guesses.** That a sibling's write after a rollback would end it short too. Four processes that appended to one log through 145 rollbacks kept every record whole.
