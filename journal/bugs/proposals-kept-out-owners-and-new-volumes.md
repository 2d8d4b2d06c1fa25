# Proposals of a wall still kept out an owner, and a new volume

Bug: serverb6
Found by: a tester of the first fixes

**How it showed.** Eight members of a group kept proposing changes of eight folders above a volume, and their owner's `chmod`
failed with `EBUSY`. One was enough to make `ahead volume create` fail below that folder. This is what s5 left.

**Cause.** Only root went ahead in the line, and pinning a folder for a new volume took no place in it.

**Fix.** Those who own their folders go ahead of those who do not. A pin that meets a change waits in line as root, and
the command tries for 15 s. Five users who each own a folder above a volume can still keep out a sixth.

**Cost.** Such an owner can keep others from setting extended attributes of those folders. After `volume create` has had
to wait, they can be changed again 3 s later.

**Test.** The two `ProposalsOf` cases in `tests/hostile/one_against_all_test.cc`.
