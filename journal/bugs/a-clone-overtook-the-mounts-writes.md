# A clone overtook the writes on its own mount

Bug: uclient7, vserv1 (also reported as vmount3 and vmount4)
Found by: a tester of the clients

**How it showed.** A program wrote 900 KB on the mount and kept the file open. `ahead clone` then succeeded, and the clone's file was empty. With a larger write,
`ahead export` failed, since the file changed under it.

**Cause.** The mount saves in the background, and these commands ask the servers themselves. [Jobs](../../tests/system/files/test_jobs_after_the_mount.py) had been made to wait, but they had not.

**Fix.** The daemon holds such a command's requests for a tree until the writes that its mount had taken for that volume, when the command connected, have been judged.
The first fix was a `syncfs` of the mount. That used up the kernel's one report of a lost write, so a later `sync -f` succeeded, and it waited unkillably for other volumes (vserv1).
`snapshot create` and `backup` use no mount, and take what is saved, as a colleague would.

**Cost.** They wait for the mount's earlier writes in the volume of their top folder. An export that goes on into a volume below does not wait for those there.

**Test.** `test_a_copy_of_a_tree_has_what_was_written_on_its_own_mount`. Only its case of a clone failed before the fix, so `test_an_export_comes_after_a_large_write` was added. The two tests between them are for vserv1.
