# A process that was killed with the job's lock ended the whole job

Bug: k1
Found by: the review that listed the bugs

**How it showed.** `kill -9` of one `tar` ended its whole job with status 125, in 13 of 40 tries. In a run that waited only the
victim dies.

**Cause.** The victim held the job's lock, and nobody could finish or undo what it had half changed in the job's memory.

**Fix.** The runtime is built with the compiler's address checks for stores, whose hooks write the old bytes to a log in the
job's memory while the thread holds the lock. The supervisor takes the lock over from a dead holder, and puts the log back.
Logging by hand was rejected: there are over 200 locked sections, and one store that is missed would give a wrong answer in
place of a clean stop. Counters that others compare without the lock are not put back, and `docs/architecture.md` goes through
the system calls that are made under the lock. To check that the log is complete, a build compared the job's memory before and
after 15,000 sections of the system tests; the commonest differences that the log lacked were traced, and were other processes'
stores without the lock. One window is left, lead1. A section that stores more than 128 MiB also ends the job if it is cut
short, but the journal's cap keeps all known ones far below that.

**Cost.** A call before every store in the runtime, which is 15% larger. The job's memory for the journal and pipes is 1 GiB,
from 1,152 MiB. After such a kill the job stands still for 0.1 s.

**Test.** `tests/system/processes/test_killed_with_the_lock.py`; `test_killing_one_process_from_outside_leaves_the_rest_of_the_job_alive`
in `tests/system/processes/test_outsiders_signals.py`; `tests/unit/state/store_log_test.cc`.
