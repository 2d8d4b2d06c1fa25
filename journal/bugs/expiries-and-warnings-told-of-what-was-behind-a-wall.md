# Expiries and warnings told of what was behind a wall

Bug: guards4, guards10
Found by: a tester of bad input and excess

**How it showed.** A user who had been shut out of a folder could poll for the next write to a file that she had once written there. And when one
batch closed a folder and made a name in it, she was warned of that name if she had guessed it.

**Cause.** `has_expired` compared the version before it asked whether she reached the file. A warning was judged only by the rights from before its
batch.

**Fix.** Reach comes first. A warning needs reach both before the batch and after it.

**Cost.** A second walk up the folders for each job that is warned.

**Test.** `AnExpiryTellsNothingOfAFileBehindAWall` and `AWarningNamesNothingThatIsMadeBehindAWall`.

**What did not work.** Warning her of all her facts at once would hide which had changed, but not that one had. An older test expected a warning
from such a batch, and now expects none.
