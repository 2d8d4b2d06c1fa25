# A second fault ended a job with a read-only mapping

Bug: fence4
Found by: a tester of failover, moves and locks

**How it showed.** In a recorded run a daemon was killed twice in a row, and a job that only read a mapped file ended with 125. An outage that follows a restart and outlasts `patience` does the same, and so does a single restart once a colleague has closed the file. The test passes on 0.3.0.

**Cause.** A job maps its files again on the new daemon's mount. It takes any error there for final, but for those of a file that has gone.

**Fix.** The move waits out an outage. A mapping of a read-only descriptor stays where it is if the new daemon has gone too, and moves to the next; it
also stays if the right to read has gone. One of a writable descriptor still ends its job if the second daemon dies during the move.

**Test.** `test_a_job_with_a_read_only_mapping_outlasts_a_fault_as_it_maps_its_file_again`, in `tests/system/mmap/test_mappings_across_two_faults.py`.

**Wrong guesses.** None.
