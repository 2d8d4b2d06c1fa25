# An import filled a folder that let in a denied group

Bug: rights20
Found by: a tester of rights

**How it showed.** The source shut a group out by mode 0705. The share had that folder with 0755 and another group, and the import filled it before it
refused.

**Cause.** Where the groups differ, the check allowed the source's bits for others. But the source's group then counts as others.

**Fix.** It allows only what both the group and others have, and judges access lists and a stranger who owns the folder in the same way.

**Cost.** None.

**Test.** `test_an_import_does_not_fill_a_folder_that_lets_in_a_group_which_its_source_denies`.
