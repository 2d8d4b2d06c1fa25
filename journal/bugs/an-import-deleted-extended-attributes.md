# An import deleted the destination's extended attributes

Bug: tops3
Found by: a tester of the operator's tools

**How it showed.** An attribute that only the copy had was gone after a second `ahead import`, with no `--overwrite` and no message.

**Cause.** The whole set was replaced whenever it differed.

**Fix.** Attributes are treated as names in a folder are. What only the destination has stays, and a different value is replaced only with
`--overwrite`.

**Cost.** An attribute that has been removed from the source stays on the copy, as a removed file does.

**Test.** `test_the_destinations_extended_attributes_are_not_lost_unasked` in `test_import_and_export.py`.
