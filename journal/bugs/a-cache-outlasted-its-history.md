# A cache outlasted the history that it came from

Bug: x1, a2
Found by: the review that listed the bugs

**How it showed.** A single server came back with an older disk, or a cluster was founded again on a store that lacked the
last writes. Clients that had cached the lost state showed it for good, with their guesses confirmed, or got ENOENT for
files that existed. Restarting them did not help.

**Cause.** Versions are counters, and were handed out again. A cache checked only the share's id, which stays.

**Fix.** Each sequencer first logs a random id for its term (`LineageRow`). Every answer names the term and position that it
comes from, a `Hello` lists the furthest that the client has seen, and the `Welcome` says whether the history has them. An
id for each start alone would not do: a disk can be copied in the middle of a term. A running client then stops, for all
volumes. A starting one asks every volume in its saved cache before it serves anybody, because a guess about one volume can
be checked by way of another, and forgets those that went back or do not answer.

**Cost.** Format version 8: one more row and one entry for each term; about 15 bytes in each answer. A cache saved by an
earlier release is emptied once. A client whose cache has other volumes starts about four round trips later, or a second and
ten round trips if one is down. A client that is cut off for over 4,096 terms must be restarted.

**Test.** `test_cache_identity.py` (the first three), and `test_a_restarted_client_reads_what_is_saved_after_a_new_founding`
in `test_bootstrap_after_lost_disks.py`.
