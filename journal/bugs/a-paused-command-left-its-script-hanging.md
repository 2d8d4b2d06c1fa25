# A paused command left its script hanging

Bug: rerun1
Found by: a tester of the fixes to jobs

**How it showed.** A script at a terminal ran `ahead run`. Its command was stopped and continued by its pid, and ended. The script never went on.

**Cause.** From reading the code: `ahead run` stops itself when the command stops, and nothing continues it. The user's shell waits for the script.

**Fix.** `ahead run` follows a stop only if its parent is outside its process group, as a shell with job control is. It then stops that whole group,
so a pipeline gives the prompt back too.

**Cost.** None.

**Test.** `test_a_script_goes_on_after_its_jobs_command_has_been_paused_and_continued`.
