# A clone overtook the writes on its own mount

Bug: uclient7
Found by: a tester of the clients

**How it showed.** A program wrote 900 KB on the mount and kept the file open. `ahead clone` then succeeded, and the clone's file was empty. With a larger write,
`ahead export` failed, since the file changed under it.

**Cause.** The mount saves in the background, and these commands ask the servers themselves. [Jobs](../../tests/system/test_jobs_after_the_mount.py) had been made to wait, but they had not.

**Fix.** `clone`, `export` and `import` begin with a `syncfs` of the mount. So they have its limits: see mount3, and `syncfs_may_miss_writes` in [mount.md](../../docs/mount.md).
`snapshot create` and `backup` use no mount, and take what is saved, as a colleague would.

**Cost.** They wait for all of the mount's unsaved writes, even in another volume whose group is down.

**Test.** `test_a_copy_of_a_tree_has_what_was_written_on_its_own_mount`. Only its case of a clone failed before the fix.
