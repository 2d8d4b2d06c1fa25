# A sibling's new name was seen before a local effect that a folder's time puts first

Bug: order1.
Found by: a developer who was fixing or testing that area

**How it showed.** A process changes local disk and then asks for the time of a folder of the share. A sibling that has heard of neither
makes a name there. An outsider sees the name and not the local change.

**Cause.** It was what remained of k14: a new name waited for siblings' guesses of that name and of the listing, but not of the folder's attributes.

**Fix.** The attributes count too. A first attempt was taken back, because it failed `test_a_change_does_not_wait_for_effects_that_it_has_not_heard_of`.
That test was wrong: its writer goes on to search the `PATH`, for which bash asks for the times of its working folder, so it demanded this very bug.
It now starts `sleep` by its full path, and asserts the same.

**Cost.** A new name in a shell's working folder waits for the local effects and the output that came before that shell's last search of the `PATH`.

**Test.** The last case of `test_a_change_is_not_seen_before_a_local_effect_that_it_must_follow` in `tests/system/local_disk/test_outsiders_order.py`.
