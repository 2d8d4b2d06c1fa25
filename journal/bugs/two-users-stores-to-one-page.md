# Two users of a host overwrite each other's stores to one page

Bug: hostb4. **Open.**

**How it showed.** Alice and Bob map one file of the share, and each stores to a byte of their own in the same page. Only one store is kept.
The same holds if they take turns by anything but a lock on the mount, such as a mutex in the mapping.

**Cause.** Since s16 each user has pages of their own, as on two machines, and a page is saved whole.

**Fix.** None. Common pages are s16 itself, since the kernel cannot take a mapping away from a user who is shut out. Saving only the bytes
that have changed would need a copy of each page as it was read, and has not been tried. Locks on the mount do hand a mapping over (hostb3).

**Cost.** None.

**Test.** `test_users_who_store_to_one_page_without_a_lock_keep_each_others_bytes`.
