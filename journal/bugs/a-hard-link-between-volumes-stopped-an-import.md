# A hard link between two volumes stopped every import

Bug: tools6
Found by: a tester of the operator's tools

**How it showed.** "Invalid cross-device link", and nothing after that name was ever copied.

**Cause.** A further name was linked to the file's first copy, whatever its volume.

**Fix.** A source has one first copy in each volume, or on each disk of an export, and the link between them is reported as left out.

**Cost.** Such a file takes room in each volume.

**Test.** `test_one_hard_link_between_two_volumes_does_not_stop_an_import`.
