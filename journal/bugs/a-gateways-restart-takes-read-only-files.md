# A gateway's restart takes read-only and moved files from their writers

Bug: gateway3. **Not fixed.**
Found by: a tester of the NFS gateway

**How it showed.** A file that was made with mode 0444 and is still being written gives `EBADF` or `EIO` after a restart. Over NFS 4.0, so does one that a
colleague has renamed.

**Cause.** The grace period is ended, so that no lock is handed back. Opens are then not handed back either, and a new one is judged by the present mode, and
over 4.0 by the old name.

**Fix.** None yet, and none was tried. The kernel judges that mode itself, so the daemon would have to show such a file as writable by its owner until the
machines are back. The second case ends only with NFS 4.0.

**Test.** `test_a_file_that_is_being_written_stays_open_through_a_restart`, an expected failure.
