# A mirror opened files that it had put off deleting

Bug: keeper3
Found by: a tester of the operator's tools

**How it showed.** A folder of mode 700 had been mirrored. Its owner removed a private file from the source, and then opened the folder. The next run
could not read an unrelated file, so it deleted nothing, and ended with 1. But it had opened the folder's copy, where any user then read the private
file, which they never could in the source. Import and export both did so.

**Cause.** Read in the code: `Pass::delete_surplus` in `src/tools/transfer/transfer.cc` returns at once after any problem, and `finish_folders` still
gives every folder its source's rights, whatever is left below it.

**Fix.** None yet: it is open.

**Test.** `test_a_mirror_that_puts_off_deleting_does_not_open_what_it_would_delete` in `test_copies_over_older_copies.py`.
