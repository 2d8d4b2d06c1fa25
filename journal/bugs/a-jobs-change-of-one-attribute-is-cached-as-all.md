# A job's change of one extended attribute is cached as all of them

Bug: ledger1
Found by: a tester of the core

**How it showed.** In a recorded run, two processes of a job read the byte `0x0e` for an attribute whose value was 14 digits. It needs no fault.
Jobs on that client then list names that nobody set, get `ENODATA` for attributes that are there, and get `EINVAL` from `setxattr`. What the servers hold is right.

**Cause.** A job sends an `XattrChange`, and not the whole list, if a colleague keeps changing the file's attributes or the user may not read them.
`CacheFiller::keep_written_xattrs` takes the bytes of any `set_xattrs` for the whole list if its batch has guessed that file's access before, as a sibling's `access` or `open` does.
It caches them under the file's true new version, so no guess ever finds them wrong. The bytes of the change were found in the cache's segments.

**Fix.** The cache keeps nothing for such a change, and `is_xattr_change` tells it from a list. The bug came with 679ec1a3, one of the fixes since 0.3.0.

**Cost.** The next read of that file's attributes asks the servers, as it does after any other unguessed change.

**Test.** `tests/system/rollback/test_cached_attribute_changes.py`.

**Wrong guesses.** That the job's overlay held the change. An unguessed change has no plan, and so never gets there.
