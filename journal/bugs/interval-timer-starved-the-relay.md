# A process with a fast timer hung at its next input

Bug: r25
Found by: the review that listed the bugs

**How it showed.** With an interval timer under 20 ms, a process in a session of the job's own hung at its first input after a
rollback.

**Cause.** The relay kept the program's timers, and rests 20 ms for each signal. It never reached the marker that the process
waits for before it takes input.

**Fix.** A relay stops the interval timers, and drops the signals of the others without resting.

**Cost.** None.

**Test.** `test_a_process_with_an_interval_timer_can_take_input_after_a_rollback` in `tests/system/processes/test_interrupted_calls.py`.
