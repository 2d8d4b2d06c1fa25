# Damage to the cache after a clean stop was served

Bug: mnt7
Found by: a tester of the mount

**How it showed.** One bit of a cached file flipped while the daemon was stopped. The next daemon served the wrong byte, and `cp` saved it
on the share.

**Cause.** Chunks were hashed only after an unclean stop.

**Fix.** A client no longer marks its cache as synced, so every start hashes all of it. A stop no longer syncs it.

**Other ways.** Checking a chunk at its first use would make the start quick. But jobs read the segments directly, so that needs a mark for
each chunk in the shared index, and a way for a job to have one checked.

**Cost.** Every start reads the whole cache, as one after a crash did.

**What remains.** Damage while the daemon runs is not found. A cache that 0.3.0 stopped cleanly is trusted once more.

**Test.** `test_damage_to_the_cache_after_a_clean_stop_is_never_served`.
