# An older copy of the cluster's folder forgot servers

Bug: a9, a10
Found by: the review that listed the bugs

**How it showed.** With the offline copy, `group add` gave a number out twice, and `group remove` revoked nobody but said that it
had.

**Cause.** Only the folder knew which numbers a group's servers had.

**Fix.** The table of volumes has them. `Roster` adds what the memberships, the revocations and the folder know, for tables of
0.2, and the command fails if a server is still unaccounted for. A group leaves the table in the same change that revokes its
servers.

**Cost.** `GroupEntry::numbers`, from format version 8.

**Test.** `tests/system/operating/test_procedures_of_the_guide.py` and `tests/system/security/test_revoking_servers.py`.
