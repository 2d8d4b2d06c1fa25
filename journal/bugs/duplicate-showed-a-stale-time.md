# A duplicate of a local folder's descriptor showed a stale time

Bug: f19
Found by: the review that listed the bugs

**How it showed.** After a held `mkdir`, only the first descriptor to ask got the folder's new time.

**Cause.** The times were kept in each descriptor, but which change they were for in the description that all share.

**Fix.** Both are kept in the description.

**Cost.** None.

**Test.** `test_every_descriptor_of_a_local_folder_shows_its_new_time`.
