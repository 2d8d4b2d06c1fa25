# A volume was served by two groups after a new founding

Bug: a17
Found by: the review that listed the bugs

**How it showed.** The first group was founded again on a store from before a move, and served its old copy while the other
group served the true one.

**Cause.** It took the table of volumes only from its own store.

**Fix.** A server of the first group asks all the others for their tables before it serves anything (`Inquiry`), and the
root volume takes a later one, with its revocations. After a new founding it waits for every group. Later groups offer their
table to a server that has an older one. A volume that was made in the lost time gets its name back from `volume create`.

**Cost.** In a share with volumes, a server of the first group starts serving one round of questions later: 0.3 s if any
server is silent. After a new founding the first group is down until every other has answered.

**Test.** `test_a_volume_is_not_served_from_two_groups_after_a_new_founding` and
`test_a_new_founding_waits_to_hear_what_the_other_groups_know` in `test_bootstrap_after_lost_disks.py`.
