# A job was wrong about whether a bind mount was read-only

Bug: jobs5
Found by: a tester of the fixes to a job's ordering and local files

**How it showed.** After `mount -o remount,ro` of the share, a job still wrote through a bind mount of it. And it got `EROFS` through a writable one, just
after it had renamed a local folder above that.

**Cause.** It read only each mount's own options, and not those of the file system. A mount whose point the table did not have yet stayed read-only.

**Fix.** Both sets of options count. A path that enters an unknown mount waits until held moves of folders have been made.

**Cost.** At most a round trip for each new mount.

**Test.** `test_a_job_changes_nothing_through_a_bind_mount_once_the_whole_file_system_is_read_only` and the next test in `tests/system/files/test_bind_mounts.py`.
