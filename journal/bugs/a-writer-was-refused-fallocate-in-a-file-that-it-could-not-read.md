# A writer was refused fallocate in a file that it could not read

Bug: retry2
Found by: a tester of the fixes to the mount and the servers

**How it showed.** `fallocate` in a colleague's sparse file of mode 0622 gives `EACCES`, also with `KEEP_SIZE` or `ZERO_RANGE`. It worked in 0.3.0.

**Cause.** `hole_bytes_in` (`src/client/fuse/holes.cc`) fetches the file's index to count its holes, and that is hidden from a user who may not read it.

**Fix.** If the index is refused, only the holes that must lie in the range are counted: `hole_blocks` less the blocks outside it. That is exact for a whole file.

**Cost.** For a part of such a file, `fallocate` may succeed without the room, and a later write is then refused.

**Elsewhere.** `SEEK_HOLE` and `SEEK_DATA` read the index too, and are unchanged.

**Test.** `test_a_writer_can_allocate_in_a_colleagues_sparse_file` in `tests/system/files/test_allocating_in_unreadable_files.py`.

**Wrong guesses.** I expected removed files and `O_TMPFILE` to fail too. They do not.
