# A mirror opened files that it had put off deleting

Bug: keeper3
Found by: a tester of the operator's tools

**How it showed.** A folder of mode 700 had been mirrored. Its owner removed a private file from the source, and then opened the folder. The next run
could not read an unrelated file, so it deleted nothing, and ended with 1. But it had opened the folder's copy, where any user then read the private
file, which they never could in the source. Import and export both did so.

**Cause.** Read in the code: `Pass::delete_surplus` in `src/tools/transfer/transfer.cc` returns at once after any problem, and `finish_folders` still
gives every folder its source's rights, whatever is left below it.

**Fix.** After any problem, `Pass::check_opening` refuses to give a folder rights that let more people in, or to finish an unfinished one, if something that was
to be deleted lies below it.

`CopyRights::close_before_filling` had the same fault: a folder that had to be closed to somebody got its source's owner, group and list before anything
was deleted. It now gives only the rights that both the old and the new list give, and a folder that is to change its owner is root's meanwhile.
Closing it to all was rejected, since that would lock out those who stay.

**Cost.** Such a folder lets in nobody new until the end of a run that leaves nothing undeleted below it.

**Test.** `test_a_mirror_that_puts_off_deleting_does_not_open_what_it_would_delete` in `test_copies_over_older_copies.py`, and the two after it.
