# The kernel gives three stale answers on the mount

Bug: B8. **Fixed only for `ETXTBSY`.**
Found by: the review that listed the promises

**How it showed.** With the link cut, and after a colleague's change was saved: `getcwd` gave a folder's old name, a `rename` off the share from a removed folder gave `EXDEV` for `ENOENT`,
and the offset after an append was 10 where its bytes ended at 16. And to truncate a running program that the colleague had removed gave `ETXTBSY`, for `ENOENT` or a new file.

**Cause.** `getcwd` and `lseek(SEEK_CUR)` send FUSE no request, and the reply to a write cannot say where the bytes went. The look-ups on a path are answered from the cache and checked
with the call's last request, which never comes if the kernel refuses the call itself.

**Fix.** The look-up of a file that may be run, and is to be truncated, is confirmed before it is answered, like that of any other open for writing. That misses only a program whose
mode has lost every `x` since it started.

None has been tried for the rest. `getcwd` would need a change to the kernel, or a lease on every folder above each working folder, which each move would have to wait for. The offset would need
the file's end to be fetched and held before each append begins, and `EXDEV` a round trip more for each `rename` and `link`, since the daemon cannot tell whether the other path will leave the mount.

For the offset, not even that would do. `generic_write_checks` fixes it from the kernel's own size before the daemon hears of the call. A WRITE's answer holds only a count, which may not exceed the bytes sent,
and the device refuses an error that would restart the call. So only a lease could make either answer exact, and a client that is cut off cannot stop its kernel from answering once that has run out.
The colleague's change would have to wait for the whole outage.

The list of promises also said that `splice` and `sendfile` could split an append. They cannot append at all: Linux gives `EINVAL`, on any file system.

**Cost.** One more round trip to truncate a file that has an `x` in its mode.

**Test.** `tests/system/mount/test_mount_stale_answers.py`. Its first three are expected to fail.
