# A moved file stayed leased under its old folder

Bug: o7
Found by: the review that listed the bugs

**How it showed.** A read returned old content after a colleague's write had been saved.

**Cause.** The verdict of the client's own rename was overtaken by that of a write, which held the file under its old folder.
The rename's was then skipped as older.

**Fix.** An older verdict drops the file's lease.

**Cost.** None.

**Test.** `test_a_file_that_its_own_client_has_moved_is_not_left_under_the_lease_of_its_old_folder`.
