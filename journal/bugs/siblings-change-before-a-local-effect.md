# A sibling's change was seen before a local effect that it must follow

Bug: k14 (B4 in the list of promises)
Found by: the review that listed the bugs

**How it showed.** A parent made `mine` on local disk and then found no `theirs` on the share, which its child made a moment later. An
outsider found `theirs` and no `mine`.

**Cause.** The child's change comes after the parent's guess, and so after its effect, but the child has heard of neither and raised no
barrier. The hold on the guess binds only other jobs.

**Fix.** The job notes, by hash, which facts have been guessed after which effect on local disk. A change to such a fact waits behind
that effect, whoever makes it. Other changes wait for nothing.

**Cost.** A guess that follows a held effect on local disk now takes the job's lock.

**Test.** `test_a_change_is_not_seen_before_a_local_effect_that_it_must_follow` in `tests/system/local_disk/test_outsiders_order.py`.
