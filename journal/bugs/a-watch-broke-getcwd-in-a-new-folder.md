# A watch made getcwd fail in a colleague's new folder

Bug: mnt5
Found by: a tester of the mount

**How it showed.** A script entered each new folder as soon as it appeared. If the parent was watched, `getcwd` gave `ENOENT` for a moment in most of
them.

**Cause.** The echo of a new name unhooks the kernel's entry. It first looked in `/proc` for those who work there, but a `chdir` could come between
that look and the echo.

**Fix.** `chdir` and `fchdir` both send an `ACCESS`. That waits until no echo has the folder's entry, and is noted, so that an echo whose look may
have missed it is put off. A postponed echo is tried until it succeeds.

**Cost.** `IN_CREATE` of a folder that is entered at once comes after it has been left. `IN_ATTRIB` comes at once.

**What remains.** An echo that comes after somebody has mounted something on the new name still unmounts that.

**Test.** `test_getcwd_works_in_a_colleagues_new_folder_whose_parent_is_watched`.
