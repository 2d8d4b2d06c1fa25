# A new watch missed the close of a file that had been written before it

Bug: remnt6
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** A colleague wrote a file and kept it open. A watch was set on its folder, and the colleague closed the file at once. The watcher never heard
of that. It did if the close came three seconds later.

**Cause.** Read, not confirmed. For its first two seconds, `Watchers::pass_on` drops every close of a file that the watch has not heard being written, in case
the close is from before the watch.

**Fix.** None yet. Send the time of the close with its news, and compare that with the watch's. Or pass such closes on: the file is complete, so one too many is
harmless.

**Test.** `test_a_new_watch_hears_the_close_of_a_file_that_was_written_before`, in
`tests/system/test_closes_that_watchers_miss.py`.

**Wrong guesses.** None.
