# The way back from an upgrade closes group by group

Bug: tops12
Found by: a tester of operations

**How it showed.** With one of two groups upgraded, its servers could not be put back, and a move to the other group waited.
`docs/formats.md` said that the way back was open until every server was new.

**Cause.** Each group agrees on its own version. The page was written before there were groups.

**Fix.** The page says so, and how to keep the way open. Nothing is lost, and the programs are unchanged.

**Cost.** None.

**Test.** None.
