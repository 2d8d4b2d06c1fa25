# A writer in a healthy group stalled while group 1 was down

Found by: an operator's drill of a power cut

**How it showed.** All servers were killed and only group 2 came back. A program that wrote files in a volume of group 2, by their whole paths, saved one more and then waited for
group 1, in 5 of 12 runs. `ahead status` showed a look at the volume's root.

**Cause.** We first suspected the mount's walk, and read it in vain. A log of every verdict and fetch showed it at once. A change that waits out a failover has expired, and is sent again.
Its verdict names step 0, for want of any other. The client took each step that a verdict names for a wrong guess, and step 0 is the guess about the share's root. So it forgot that inode, which only
group 1 can give. It stalled whenever the outage met a create, and not when it met a write, which has no guesses. A fenced stream's verdict did the same.

Reading had found a second way. A look at a volume's root that a colleague had changed failed its guess, and then fetched the name again from the volume above, though only the root's attributes were wrong.

**Fix.** Only a conflict without an error is a wrong guess. And where the name of a volume's root has held, the mount fetches that root from its own volume.

**Cost.** None.

**Test.** `tests/system/volumes/test_work_with_the_first_group_down.py`, one for each.
