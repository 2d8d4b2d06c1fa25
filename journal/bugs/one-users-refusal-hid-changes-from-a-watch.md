# One user's refusal hid another's changes from inotify

Bug: hostb5
Found by: a tester of the first fixes

**How it showed.** On a shared host Eve was refused a folder, and for the next round trips no watch below it heard of Alice's changes.
`test_a_closed_folder_cannot_be_watched_by_any_way_round` failed now and then for this reason.

**Cause.** The kernel drops a refused name for everybody, and the other users' clients then forgot where the folder was. So they took it
for moved, and gave stand-in nodes, which nobody watches.

**Fix.** After a refusal they have the name looked up again, but keep its place.

**Cost.** None.

**Test.** `test_one_users_refusal_hides_no_change_from_a_watch`.
