# A restart of the daemon rolled back a first creation in a volume

Bug: down5
Found by: a tester of the core

**How it showed.** A job made a file in a volume to which its daemon had sent no batch yet. The daemon and the server were restarted before that was
saved. The process was rolled back, and `--explain` said "was refused: Invalid argument". In the root volume it is not.

**Cause.** By reading: the file's number is of the old daemon's lease, whose signature the new one lacks (`Router::submit_to`). `find_blame` expects
that refusal, and has the process try again with a new number.

**Fix.** The job keeps the signatures of its leases, and shows them in the old daemon's name ([succession](../succession.md)). In its own session's name that would do harm: `NumberLeases::adopt` ties a lease
to the session that first showed it, and refuses any other for good, and the old daemon's last batches may still arrive. After two restarts under one unsaved creation the process still goes back, and tries a new number.

**Test.** `test_a_restart_of_the_daemon_rolls_back_no_job_that_makes_its_first_file_in_a_volume` in `tests/system/volumes/test_numbers_in_later_volumes.py`.

**Wrong guesses.** None.
