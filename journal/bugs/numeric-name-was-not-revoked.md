# A user whose name was a long number was not revoked

Bug: tops6
Found by: a tester of the operator's tools

**How it showed.** `ahead user revoke DIR 5000000000` succeeded, and that user read on.

**Cause.** A number above 2^32 was always taken for a certificate's serial number.

**Fix.** The folder's register says which it is. With `--unlisted` it cannot, and both are revoked.

**Cost.** None.

**Test.** `test_a_user_whose_name_is_a_number_is_revoked`.
