# A leftover in the source failed an export

Bug: resrv2
Found by: a tester of the fixes to the servers and the operator's tools

**How it showed.** An import was killed while it replaced a file. An `export --mirror` of that folder then failed with "File exists". Release 0.3.0 passes.

**Cause.** From reading the code: the source's `.ahead-copying-HASH` is copied like any file, and the export wants that name for its own replacement.

**Fix.** An unfinished file under such a hidden name is not taken for part of the source.

**Cost.** None.

**Test.** `test_a_tree_that_an_interrupted_import_has_left_can_be_mirrored`.
