# An export cannot verify a copy that is closed to its owner

Bug: seat10
Found by: a tester of shared hosts and rights

**How it showed.** A user exports a colleague's file of mode 0040, which she reads by its group. The export ends with 1 and "Permission denied", and
so does the next. An import of such a file passes.

**Cause.** By the code: the copy is hers and keeps the mode, so she cannot open it to compare it.

**Fix.** None yet. In `CopyRights::attainable`, give the owner of a copy that has lost its uid the rights that she had to its source.

**Test.** `test_a_user_exports_a_file_that_its_owner_may_not_read`, an expected failure.
