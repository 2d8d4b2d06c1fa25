# A closed output kept its reader waiting

Bug: user13
Found by: a tester who tried the product as a new user

**How it showed.** `answer=$(./serve &)` never returned, though the script had turned its output to a log. A writer to a closed standard input got no
`SIGPIPE`.

**Cause.** `ahead run` kept its own copy of every inherited descriptor.

**Fix.** It closes its copy of a pipe or socket once the supervisor has twice found that no process of the job has it, with everything before the
first look released in between. With `--wait` it closes them at once.

Closing them at the start, as was first suggested, would show the end before earlier changes are saved. Standard error stays open, since it may have
to say that writes were lost.

**Cost.** The end shows up to a second late. The supervisor looks at one link in `/proc` for each such stream, twice a second.

**Test.** `test_a_script_that_has_closed_its_output_does_not_keep_its_reader_waiting`, and the two after it.
