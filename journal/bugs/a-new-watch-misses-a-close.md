# A new watch missed the close of a file that had been written before it

Bug: remnt6
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** A colleague wrote a file and kept it open. A watch was set on its folder, and the colleague closed the file at once. The watcher
never heard of that. It did if the close came three seconds later.

**Cause.** For its first two seconds, a watch dropped every close of a file that it had not heard being written, in case the close was from before the
watch.

**Fix.** The news has the time of the close, and is passed on if that is later than the watch.

**What was weighed.** To pass on all such closes is simpler, but then a watch that is set just after a save hears of it.

**What remains.** The two times are those of two clients, each corrected to the share's clock within half its round trip. A close that soon after the
watch can still be dropped.

**Cost.** A field in `ClosedFile`, within version 12.

**Test.** `test_a_new_watch_hears_the_close_of_a_file_that_was_written_before`.
