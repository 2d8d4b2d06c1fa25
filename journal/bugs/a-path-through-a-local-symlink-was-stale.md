# A path through a local symlink was answered from the cache

Bug: mnt17
Found by: a tester of the mount

**How it showed.** With `/home/alice/work` a link to `SHARE/home/alice`, `cp report /home/alice/work` saved into a folder that a colleague
had renamed away.

**Cause.** A look-up is answered unchecked if the call's text shows that another request will follow. Names were matched by their spelling,
and the target of a local symlink is not in that text. So the last name passed for one in the middle.

**Fix.** A check is put off only if the mount hears of every name on the way: each path, and each target of a symlink, begins with the
mount's path or in a folder on the mount, and cannot climb off it.

**Other ways.** Asking that the look-ups be one run of the text is not enough, since `home/alice` is such a run. Following local symlinks in
the daemon would have it wait on other file systems for its callers.

**Cost.** Any other path takes a round trip for each name that no read lease covers. That includes an absolute path through a bind mount.

**Test.** `test_a_path_through_a_local_symlink_is_never_stale`.
