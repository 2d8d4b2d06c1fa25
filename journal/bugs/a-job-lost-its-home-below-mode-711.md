# A job lost its home below a folder of mode 0711

Bug: rights1
Found by: a tester of rights

**How it showed.** With `/home` of mode 0711, a job in its user's own home got `ESTALE` once its daemon had been killed and started again.

**Cause and fix.** [The handles went with the daemon](a-killed-daemon-took-a-jobs-handles.md).

**Test.** `test_a_job_below_a_folder_of_mode_711_outlasts_a_killed_daemon`.
