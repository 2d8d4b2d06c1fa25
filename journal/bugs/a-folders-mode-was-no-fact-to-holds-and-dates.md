# A folder's mode was no fact to holds and dates

Bug: o6
Found by: the review that listed the bugs

**How it showed.** A job and an outsider each missed the other, where one of them closed a folder, closed and reopened
it, or looked at its mode or links with `stat`.

**Cause.** A guess of a name relies on the right to search its folder, but a hold covered only the name, and the check
of dates knew only of names that had come back. A guess of a folder's attributes was noted nowhere, to exempt its times.

**Fix.** A hold covers the modes of the folders that were searched or passed through. A dated step is late if its
folder's mode has changed since the date. A `stat` of a folder counts as a use of its mode and of its number of links.

**Cost.** A dated `mkdir`, `rmdir` or `chmod` takes one more round trip if a colleague has just run `stat` on the
folder.

**Test.** Three tests about folders in `tests/system/rollback/test_backdated_batches.py`.
