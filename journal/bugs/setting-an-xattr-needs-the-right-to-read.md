# Setting an extended attribute needs the right to read the file (open)

Bug: score6
Found by: a tester of file semantics

**How it showed.** `setxattr` gave `EACCES` on a colleague's file of mode 0622 that had an attribute already. Linux asks only for the right to write.

**Cause.** A file's attributes are saved together, so the client fetches the others first.

**Fix.** None. The servers must not show them to such a user, so it takes a mutation that changes one attribute, and with it a new version of the protocol and of the log.
That was judged too much for a call that fails plainly and loses nothing.

**Cost.** None.

**Test.** `test_whoever_may_write_a_file_and_not_read_it_may_add_an_attribute` in `tests/system/test_xattrs.py`, an expected failure.
