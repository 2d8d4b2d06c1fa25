# `.` and `..` on the mount

Closes vmount7, makes wlate3 a documented refusal, and closes sclient9 but for a part that cannot be exact.

**The problem.** The kernel follows `.` and `..` without a request. The daemon checks a climb by a guess about the working folder. For a folder that is out of reach the servers do not say
whether it has been closed from above, when the kernel's parent is right, or moved, when it is not. `has_left` asked the old parent, and took its silence for "not moved". So if that parent
was closed too, `rm ../../file` removed the wrong file (vmount7).

**The change.** `has_left` is gone, and nobody climbs out of a folder that is out of reach: the call gives `EACCES`. A local disk gives the same for any climb through the closed folder. It would
allow one that stays below it, but [nothing there can be reached](../docs/operate/security.md#permissions) anyway. The one exception is a folder that the daemon saw removed *from the parent
that the kernel has for it*. It used to be enough that it had been removed, which left a way to the old parent of a folder that was moved, removed and collected.

The first version refused at once for any folder on the kernel's way up. So for a moment after a move, a climb got `EACCES` because the *old* parent had been closed. It now first asks whether the climb gets there.

**wlate3** is the same refusal, for a folder that was renamed in a parent of mode 0711. Such a rename is how an owner shuts out those who knew the old name, so the servers must not tell where it
went. The call fails, changes nothing, and works again once the user has given the new name.

**Closed folders (sclient9).** The daemon reads the call's path, so it now asks for the right to search wherever a dot follows: of the working folder, and of a name at its look-up, through
symlinks too. A folder on which something is mounted is let through, since the kernel does not search it, and would unmount it on a refusal.

**Cost.** At 200 ms, `stat` of `f`, `../g`, `.`, `..`, `../c/f`, `../c/.` and `../../b/./c/../g` took 1.0 round trips each, before and after.

**Why not `default_permissions`.** The plan was to have the kernel ask, by that option. [We tried it](one-mount-for-all.md#the-kernels-checks), and it gives wrong answers of its own.

**What is left of sclient9, and why nothing unprivileged is exact.** A FUSE mount has two ways. Without the option, `fuse_permission` lets every search pass with no request. With it, the kernel
judges by the process's ids, which are not the servers'. So all that the daemon can go by is the call's path, and that fails in three cases:

- It may not read the call, as under Yama. `stat closed/.` then sends the very requests of `stat closed`, which must succeed.
- The call sends no request, as an `O_PATH` open of `.` does, or reaches its folder through `/proc`.
- The closed name also ends the path, as in `closed/../closed`. FUSE says neither where in a path a look-up stands nor where one call ends and the same call begins again, and `x/../y/x` must succeed.

Each finds only what `closed` or its parent would show, and no name inside. A test asserts the first.

**A caller that cannot be seen** climbs to the parent that the kernel has, which stays the old one if the folder has been moved out of reach. NFS does the same for every caller, after any move by another
client: `follow_dotdot` takes the cached parent, and asks the file system only for the right to search.

**A second reading** accepted sclient9 by its first two cases, and wlate3 as a refusal. The third case is only a limit of going by names, and it also takes in a symlink's target that ends in the closed name. Of 22,000 calls
on random paths through closed folders and symlinks, none was refused that a local disk allows, and 262 answered otherwise than its `EACCES`. Those that we read were of that case.

**Tests.** `tests/system/mount/test_mount_folders.py`, from `test_dots_cannot_be_looked_up_in_a_closed_folder` on. The one that expected "top" and "above" from a climb through a closed folder was wrong, since
a local disk refuses those.
