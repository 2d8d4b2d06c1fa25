# Root's clone lost the owners

Found by: a tester of the operator's tools

**How it showed.** Root cloned a project of several owners out of a snapshot. Every file of the copy was root's, though the guide likens a clone to `cp -a`, which kept them.

**Cause.** The clone followed what `cp -a` does for other users, whoever ran it.

**Fix.** Root's copies get their owners and set-id bits in the last pass, in one change each, while the top of the copy still keeps everybody out.
A file whose bytes and rights have both changed meanwhile stays root's, since its listed owner may no longer read it.

**Cost.** One more change for each file that is not root's.

**Test.** `test_a_clone_that_root_makes_keeps_the_owners`.
