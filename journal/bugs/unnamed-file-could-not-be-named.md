# A file from O_TMPFILE could not be named, and a removed one could

Bug: jobs3
Found by: a tester of the fixes to a job's ordering and local files

**How it showed.** `linkat` through `/proc/self/fd` gave `ENOENT` for an `O_TMPFILE` of the share that had been opened again, sent over a socket, or
inherited by the job. The [fix for local1](rare-calls-on-descriptors.md) brought this. And it brought back a removed file of `$TMPDIR`, if that had been
[fleeting](no-space-on-a-disk-with-room.md).

**Cause.** Only the descriptor that made the file knew that it awaited a name. A fleeting file never gets its name, so the kernel still took it for an `O_TMPFILE`.

**Fix.** That knowledge follows a descriptor that is opened again or handed over, and the kernel judges an inherited one. A descriptor that created
a local file by name cannot link it once it has none.

**Cost.** A round trip for naming an inherited file.

**Test.** `test_a_file_that_awaits_its_name_gets_one_through_any_descriptor` in `tests/system/files/test_file_details.py`, and
`test_a_removed_scratch_file_cannot_be_linked_back` in `tests/system/test_fleeting_files.py`.
