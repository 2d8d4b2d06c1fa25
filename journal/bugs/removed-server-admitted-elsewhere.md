# A removed server was still admitted by other groups

Bug: s21, c7
Found by: the review that listed the bugs

**How it showed.** A group of one server that was added after a removal took the removed key for a server's. And `cluster remove`
with a server's folder said "revoked", though no other group had heard.

**Cause.** No revocation was logged while there was no table of volumes. A survey that failed for want of the authority was taken
to mean that there were no other groups.

**Fix.** The revocation is always logged, before any other group is told, and every error fails the command. A server's folder
reaches the others with that server's credentials; the removed server's own is refused. `group add` puts all revocations in the
table, with the removals that only the first group's membership knows of, and each server obeys the table as soon as it has it.

**Cost.** `cluster add` and `remove` need the root volume to have a sequencer. A removal changes the office caches' keys.

**Test.** `tests/system/security/test_revoking_servers.py`, `test_a_removed_server_is_kept_out_of_a_group_that_is_added_later`, and
`test_a_server_that_is_removed_with_another_servers_folder_is_revoked_in_every_group`.
