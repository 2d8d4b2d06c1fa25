# A sibling's new name can be seen before a local effect that a folder's time puts first

Bug: order1. **Open.**

**How it showed.** A process changes local disk and then asks for the time of a folder of the share. A sibling that has heard of neither
makes a name there. An outsider sees the name and not the local change.

**Cause.** It is what remains of k14: a new name waits for siblings' guesses of that name and of the listing, but not of the folder's attributes.

**Fix.** Tried, and taken back. With the attributes counted the answer is right, but bash asks for those of its working folder at each search of the
`PATH`, so a change waited for effects that it had not heard of, against `test_a_change_does_not_wait_for_effects_that_it_has_not_heard_of`.
That test would have to use a program that makes no such look.

**Cost.** None.

**Test.** The last case of `test_a_change_is_not_seen_before_a_local_effect_that_it_must_follow` in `tests/system/test_outsiders_order.py`.
