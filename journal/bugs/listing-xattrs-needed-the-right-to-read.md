# Listing attributes needed the right to read

Bug: rights16
Found by: a tester of rights

**How it showed.** `listxattr` gave `EACCES` for an unreadable file with a `user.` attribute. Linux lists the names.

**Cause.** The client could fetch the names only with their values.

**Fix.** If that is refused, it asks for the names alone. A job leaves such a file to the mount already.

**Cost.** A field in `FetchXattrs` and one in `Reply`, within version 12. Older servers still refuse.

**Test.** `test_listing_attributes_needs_no_right_to_read`.
