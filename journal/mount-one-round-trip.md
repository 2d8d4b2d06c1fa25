# One round trip for a call on the mount, and never a stale answer

**The problem.** FUSE passes a path one LOOKUP at a time, and does not say which is the last. Confirm each, and a path
five deep costs five round trips and then one more for the call itself.

**Options.** The first two were reasoned through, not built.

1. *Let the kernel cache names, and confirm the inode's ancestors in the request that ends the call.* The fewest FUSE
   requests. But `open(O_PATH)` then sends no request at all (`cp` uses it to decide whether its target is a folder),
   and GETATTR looks the same for `stat(path)`, which must fail after a colleague's rename, as for `fstat(fd)`, which
   must not.
2. *Cache nothing in the kernel, answer LOOKUPs of folders from our cache, and confirm them with whatever request comes
   next.* Nothing comes next for `O_PATH`, nor when the kernel itself answers: `mkdir` of a folder that exists (so a
   mkdir lock would look taken after its release), `unlink` of a folder, `readlink` of a folder (each step of
   `realpath`). And a failed look-up must be confirmed in case it is a `stat`, so a create costs two round trips.
3. *As 2, but look at what the caller is doing.* `/proc/TID/syscall` gives the call and its arguments,
   `process_vm_readv` the path. A LOOKUP is answered from the cache only if another request is sure to follow; in any
   doubt, or if we may not look, it is confirmed at once. **Chosen.**

Since only the names that the thread really walked are guessed, a working folder or a descriptor whose ancestors were
renamed needs no special care. A wrong guess gives ESTALE, the kernel walks again, and that walk confirms each name, so
one retry is enough. A last name that is wrong is simply fetched, so a file that changes for ever starves nobody.

**Measured** at 100 ms, five folders deep: 1.0 round trips for create, stat, a failed look-up, open and read, chdir,
listing, mkdir, rename, link, unlink, chmod, truncate, access and `O_PATH`; none for getcwd and exec; 2 through a
symlink; 2 for chown, for which the kernel first sends a GETATTR.

**What went wrong.** `mv a/x b/x` cost three: the name stands twice, and the rule had to hold for both places. The
source always comes first, so we now note whether the call has met the name before.

**The price.** The table of system calls is for x86-64, and under Yama each name costs a round trip.
