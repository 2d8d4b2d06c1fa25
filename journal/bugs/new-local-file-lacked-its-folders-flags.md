# A new local file lacked its folder's chattr flags

Bug: f20
Found by: the review that listed the bugs

**How it showed.** A file that a job made under a guess in a folder with `chattr +S` was not written synchronously.

**Cause.** It was made in a staging folder, and inherited from that.

**Fix.** A creation waits if the folder has such flags, or another SELinux label than the staging folder. The labels could
not be tried on our machines. From Linux 6.17 the flags are read without opening the folder, which a watcher would hear. That
way does not show ext4's `j`, `s`, `t` and `u`.

**Cost.** Three more calls for each new local file, and a round trip in such a folder.

**Test.** `test_a_new_local_file_inherits_the_attributes_of_its_folder` in `tests/system/files/test_file_details.py`.
