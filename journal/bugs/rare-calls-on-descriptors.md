# Rare calls on a job's descriptors gave wrong answers

Bug: local1
Found by: the review that listed the bugs

**How it showed.** `linkat` through `/proc/self/fd` brought back a removed file of the share. `copy_file_range` to a
read-only descriptor gave 0 at the source's end. `F_GETOWN` and `F_GET_SEALS` gave `EBADF`.

**Cause.** The servers cannot tell a removed file from an `O_TMPFILE`, and only the kernel refused on the plain mount. The
copy left rights to its first read and write. The two `fcntl` calls were made on a placeholder.

**Fix.** A descriptor knows whether its file still awaits its first name. The copy checks both descriptors first, and the
`fcntl` calls get a real one.

**Cost.** Those two `fcntl` calls wait a round trip on a file of the share.

**Test.** `test_rare_calls_on_descriptors_answer_as_linux_does` in `tests/system/files/test_file_details.py`.
