# A new founding undid a revocation

Bug: a20
Found by: the review that listed the bugs

**How it showed.** A user who had been revoked just before the loss of most disks got in again, while `ahead user list` said
"revoked".

**Cause.** The surviving store lacked the entry, and the list went by the folder's own note.

**Fix.** The servers cannot know what none of them has, so `user list`, which is now a step of the recipe, sends them again
whatever the folder has noted and they lack. It fails if it cannot. In a share with volumes the root volume also takes the
revocations from the table, which any surviving server may have.

**Cost.** None.

**Test.** `test_a_user_who_is_listed_as_revoked_is_shut_out_after_a_new_founding` in `test_bootstrap_after_lost_disks.py`.
