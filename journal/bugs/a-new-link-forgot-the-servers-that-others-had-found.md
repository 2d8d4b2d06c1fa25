# A new link did not use the servers that others had found

Bug: down8
Found by: a tester of the core

**How it showed.** A client listed only group 1, and worked in `projects`, a volume of group 2. Group 1 went down. Its first use of a volume below
that one, on the same healthy group, hung until group 1 was back.

**Cause.** `Router::known_servers` gives a new link the configured servers and the root volume's sequencer,
and nothing that any other link has learned.

**Fix.** A new link gets the sequencer of every link, and the servers to which any has been sent on. Those fill at most half of its table.

**Cost.** Its first search dials those servers too, as it does for a client that lists all groups.

**Test.** `tests/system/volumes/test_finding_a_later_group.py`.

**Wrong guesses.** None.
