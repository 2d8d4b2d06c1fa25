# A group member could keep root from closing a folder above a volume

Bug: s5
Found by: the review that listed the bugs

**How it showed.** Eve kept proposing a change of extended attributes of a folder above a volume, and never made it.
Root's `chmod` of that folder failed with `EBUSY`.

**Cause.** A volume has one such change at a time. It went to whoever asked first, and lapsed after 25 s, where the
mount gives up after 15.

**Fix.** Users take turns, root first, and a change that keeps somebody waiting lapses after 3 s. That also covers an
Eve who owns another such folder, which letting the owner displace a proposal would not. The wait that follows a change
no longer takes somebody else's proposal for its own.

**Cost.** Over a round trip of more than 1.4 s, such a change can fail with `EBUSY` while another user is making one.
For several users together, see serverb6.

**Test.** `AProposalOfAWallCannotKeepTheOwnerFromClosingTheFolder` in `tests/hostile`.
