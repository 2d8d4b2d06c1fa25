# An export cannot verify a copy that is closed to its owner

Bug: seat10
Found by: a tester of shared hosts and rights

**How it showed.** A user exports a colleague's file of mode 0040, which she reads by its group. The export ends with 1 and "Permission denied", and
so does the next. An import of such a file passes.

**Cause.** The copy is hers and keeps the mode, so she cannot open it to compare it.

**Fix.** A copy that has lost its owner lets its new one read it, and search it if it is a folder. She has done both to the source.

**Cost.** Such a copy has mode 0440 for 0040, in an import too.

**Test.** `test_a_user_exports_a_file_that_its_owner_may_not_read`.
