# Questions about a kept lock stalled a whole volume

Bug: guards1
Found by: a tester of bad input and excess

**How it showed.** One user asked 3,900 times about her own kept lock, in a folder 10,000 deep. A colleague's saves fell from 22,000 to about 40 in 24
s.

**Cause.** Each question was asked again from an alarm every 50 ms. Alarms ring outside the scheduler, so nobody paid.

**Fix.** A user's deferred questions are in one queue with one alarm, which does a fixed amount of work and then pauses in proportion. Beyond 4,096 of
them that user gets `ENOLCK`.

**Cost.** A user with thousands of them waits longer for each.

**Test.** `QuestionsAboutAKeptLockStallNobodyElse`, and the two after it.

**Elsewhere.** A question never fenced a keeper whom a folder had shut out, as a refused lock does, so the owner's `F_GETLK` could wait for two
minutes. It does now. The other alarms ring once.
