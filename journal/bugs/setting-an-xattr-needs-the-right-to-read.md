# Setting an extended attribute needed the right to read the file

Bug: score6
Found by: a tester of file semantics

**How it showed.** `setxattr` gave `EACCES` on a colleague's file of mode 0622 that had an attribute already. Linux asks only for the right to write.

**Cause.** A file's attributes are saved together, so the client fetches the others first, and the servers must not show them to such a user.

**Fix.** If that fetch is refused, the mount sends the one change instead of the list, and the sequencer makes the list. A job already went through the mount in this case. Everybody else's calls
are as they were, and so are the store and the log.

**Cost.** A new form of the data of `set_xattrs`. It is never a valid list, so an older server refuses it, and the caller then gets `EACCES` as before.

**Test.** `test_whoever_may_write_a_file_and_not_read_it_may_add_an_attribute` in `tests/system/files/test_xattrs.py`, and the test after it.
