# A parent saw the settings of its child's wrong guess

Bug: procs12
Found by: a tester of processes

**How it showed.** A child changed its priority, policy or processors only under a wrong guess. Its parent asked for them, printed them, and was not rolled back.

**Cause.** `translate_pid()` made the caller depend on the other's life, and on none of its steps.

**Fix.** A call that reads another process's settings, limits included, then depends on all that it has done, as a look at /proc does. That comes after the kernel's answer, since the other
may guess again until then. By reading, a call that names a later thread of another process, or a whole group, still does not.

**Cost.** The caller may take a checkpoint.

**Test.** `test_who_asks_for_another_process_s_settings_is_not_told_of_a_wrong_guess`.
