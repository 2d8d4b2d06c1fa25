# A move below a folder of mode 0711 was never followed

Bug: m14
Found by: the review that listed the bugs

**How it showed.** Another client moved a program's working folder within a home that lay in a folder of mode 0711. `getcwd`
gave the old path for good, and `..` gave `ESTALE`.

**Cause.** The daemon learnt the new path by listing every folder up to the root, and gave up at `EACCES`.

**Fix.** Where a folder cannot be listed, it tries the name under which it last saw the child.

**Cost.** None.

**Test.** `test_a_moved_folder_is_followed_below_one_that_cannot_be_listed`.
