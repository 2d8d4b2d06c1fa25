# Ending one program by its command line ended others

Bug: procs8
Found by: a tester of processes

**How it showed.** After `pkill -f` of one program, two others died of that signal at their rollback.

**Cause.** Their zygote had its first user's command line, and takes any signal for one to the whole group.

**Fix.** A zygote blanks its arguments as it starts. Its users start again from their own copies. By reading, one that is found before it has first run, or by its name, still passes the signal on to all.

**Cost.** None.

**Test.** `test_ending_one_program_by_its_command_line_ends_no_other`.
