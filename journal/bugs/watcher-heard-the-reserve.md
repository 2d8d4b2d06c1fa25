# A watcher of $TMPDIR heard the supervisor's reserve

Bug: jobs6
Found by: a tester of the fixes to a job's ordering and local files

**How it showed.** The test of [k20](watchers-hear-a-wrong-guess.md) failed about one time in four: its watcher heard `IN_CLOSE_WRITE` for `#NUMBER`.

**Cause.** Room for held writes is reserved in a nameless file in `$TMPDIR`, which is closed when it has been idle. A write under a wrong guess had asked for it.

**Fix.** That file is made in the staging folder, if there is one.

**Cost.** None.

**Test.** `test_a_watcher_hears_nothing_of_the_room_that_is_reserved_for_a_temporary_file` in `tests/system/local_disk/test_outsiders_view.py`.
