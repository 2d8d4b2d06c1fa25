# A cached name led through a closed folder on the mount

Bug: host3
Found by: a developer who was fixing or testing that area

**How it showed.** After `chmod 0 d`, its owner could still read and write `d/e/a` on the mount. Anybody else got `ENOENT`
instead of `EACCES`.

**Cause.** A look-up fetches the rest of its path too, so the daemon ignores `EACCES` if the name itself is in the cache. But
that name could be an old one, and the refusal about its own folder. The servers then let an owner use what is below, as they
do for files that are open.

**Fix.** The refusal is ignored only if the folder, which the same answer brings, may be searched.

**Cost.** None.

**Test.** `test_a_cached_name_gets_nobody_through_a_closed_folder`.
