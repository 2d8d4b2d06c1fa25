# An open of a folder kept its holder from a stronger lock

Bug: cover4
Found by: a tester of the fixes to the mount

**How it showed.** On a shared host, Alice had the only lock on a folder, a shared one. Bob only opened the folder. Her `flock -n -x` was then
refused.

**Cause.** By the code: At Bob's open, `Folder::tell_kernel` takes Alice's lock for another machine's, and holds a shared stand-in in the kernel that
has her lock already.

**Fix.** An open takes no stand-in while another user of this machine holds the lock. The cost: if another machine shares it too and outlasts
that user, the opener's exclusive lock is granted by the kernel and waits in its next request, as for a lock taken after the open.

**Test.** `test_the_only_holder_strengthens_its_lock_though_another_user_has_opened_the_folder`.
