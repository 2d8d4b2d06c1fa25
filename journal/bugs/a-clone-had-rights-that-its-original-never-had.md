# A clone had rights that its original never had

Bug: rights10
Found by: a tester of rights

**How it showed.** During `setfacl -b`, 3 or 4 of 60 cloned files became open to their whole group.

**Cause.** The mode, with the mask, came from the listing, and the list from the moment of copying.

**Fix.** While its top is still closed, the clone gives each copy the lists of the listing, so that its mode, group and lists are of one moment.
`chmod 600` followed by an edit was of the same kind: new bytes under the old mode. So if a file's bytes have changed, the clone asks whether its
rights have too, and if so closes the copy. Taking the mode from the original on the server was rejected, since the group would still be the
listing's. So was a guess about each original, which a busy tree would fail for ever.

**Cost.** One more round trip, and the lists cross the link.

**Test.** `test_a_clone_never_has_rights_that_its_original_never_had`, which no longer excuses a file that the clone names as changed, and the test
after it.
