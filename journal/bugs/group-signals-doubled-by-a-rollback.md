# A rollback doubled real-time signals to a group

Bug: r21
Found by: the review that listed the bugs

**How it showed.** 200 real-time signals to a process group arrived as 336.

**Cause.** A checkpoint gets its own copy of each signal to its group, and drops those that the old process hands over. That
handed over only 64, and passed the rest on as new.

**Fix.** It hands them over in rounds until none is left.

**Cost.** None.

**Test.** `test_signals_to_a_group_are_not_doubled_by_a_rollback` in `tests/system/processes/test_process_groups.py`.
