# A new link did not use the servers that others had found

Bug: down8 (open)
Found by: a tester of the core

**How it showed.** A client listed only group 1, and worked in `projects`, a volume of group 2. Group 1 went down. Its first use of a volume below
that one, on the same healthy group, hung until group 1 was back.

**Cause.** By reading, and borne out by the control: `Router::known_servers` gives a new link the configured servers and the root volume's sequencer,
and nothing that any other link has learned.

**Fix.** None yet. Give it the servers of every link.

**Test.** `tests/system/test_finding_a_later_group.py`.

**Wrong guesses.** None.
