# Tar gives local attributes to the wrong file

Bug: novice4
Found by: a tester of the clients, with everyday tools

**How it showed.** In a job, a backup was unpacked beside its originals on local disk, by `tar --xattrs --acls -x -C copy`. That ended with 0, and the copies had neither
attributes nor lists. An original had its newer attribute overwritten by that of the backup. It happened every time, with no fault or wrong guess. On the share, with `--wait`, and with
no namesake in the working folder, all was right. `getxattr` of `/proc/self/fd/N/NAME` likewise reads the namesake. Without one, it and `statfs` give `ENOENT`.

**Cause.** tar names the file `/proc/self/fd/N/NAME`. The runtime resolves that to a folder and a relative path. By the code, `read_local_xattrs`, `hold_access_list` and `statfs`
in `run/runtime/syscalls/status.cc`, and `pass.cc` for a call that takes no folder, give the kernel `target.path` without `target.base`. So they act on `NAME` in the working folder.

**Fix.** Those four now put the folder's link in `/proc` before the path, by `Target::drop_base`. We read every other use of a target's path without its base.
The only one left is the name by which a plain program is started through such a path. That needs another cure, since the folder's descriptor may be closed by then.

**Cost.** None for other paths.

**Test.** `test_local_xattrs_through_proc.py`.
