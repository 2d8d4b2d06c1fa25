# A watcher heard of a temporary file under a number

Bug: k20. **Fixed**, but see the last paragraph.

**How it showed.** A job makes a file in its guarded `$TMPDIR` and keeps it open. A watcher comes, and hears `#1234` written and closed.

**Cause.** A held file begins as an `O_TMPFILE`, and its descriptors keep that nameless entry for good. So do those that open it while it is held.

**Fix.** `$TMPDIR` now goes the way of any local folder: the file is made in a staging folder, the program has a stand-in, and the supervisor opens it by name. None of that can fail, so it takes no checkpoint.
The supervisor lends a file that is created read-only the right to be opened for a moment. An `O_PATH` open of a held file waits.

We had put this off because every mapping of such a file would wait. That was wrong: a writable shared one waits already, and any other can use the stand-in.
A first version left readers alone, and `/proc/self/fd` then showed them the staging folder.

**Cost.** About a dozen system calls for each temporary file, and a descriptor of the supervisor's while it is open. It was not timed by itself.

**Test.** `test_a_watcher_hears_the_name_of_a_temporary_file_that_was_open_when_it_came`.

Reads through a stand-in are not heard under the file's name, here as elsewhere. Where no staging folder will do, as below a set-group-id folder, they are heard under the number.
What a watcher hears of reads [cannot be exact](../what-a-running-process-shows.md#a-watcher-hears-of-reads-k20) in any case.
