# A login of digits was taken for a uid

Bug: rights19
Found by: a tester of rights

**How it showed.** The filer's entry for `10234@example.com`, whose uid is 1002, went to uid 10234. The user whom it denied could read the copy.

**Cause.** The domain was taken off first, and what was left was read as a number.

**Fix.** Only a name without a domain can be a number. Groups share the code.

**Cost.** None.

**Test.** `test_an_nfs4_entry_for_a_login_of_digits_goes_to_that_user`.
