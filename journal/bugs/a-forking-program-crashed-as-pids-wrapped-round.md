# A forking program crashed as pids wrapped round

Bug: wrap1
Found by: the project's CI

**How it showed.** Twice, each time on an overloaded machine, a program with 100 threads that forks without end died of `SIGSEGV` in a job. No guess
had been made wrong.

**Cause.** Not known.

**Fix.** None yet, and none has been tried. The race has not been forced, so the test expects a failure only by that signal.

**Cost.** None.

**Test.** The control of `test_a_new_process_does_not_get_the_id_of_a_living_thread`.
