# A failed mirror had deleted what changed its kind

Bug: copy3
Found by: a tester of the operator's tools

**How it showed.** A folder of the source had become a file, and the mirror met the quota. It had by then deleted that folder and all the rest of its
surplus, in the whole tree, including the older copy of the very file that it could not copy. Where a file had become a folder, as after `mv report
first; mkdir report; mv first report`, the failed run had deleted `report` and not copied `report/first`. By the code, a kill or a cut link does the
same, and so does an export.

**Cause.** `Pass::delete_surplus` in `src/tools/transfer/transfer.cc` deletes everything before it copies the `blocked_` files. `begin_copy` removes a
file that gives way to a folder as soon as it is met. The journal admits the second, but the manual and the promise do not.

**Fix.** Whatever is to replace an entry of another kind is put together under a hidden name, as other replacements are, and takes its name only after
the deletions. A folder is left unfinished by that pass, since its paths have changed, and a further pass gives it its attributes.

**Cost.** A run in which a file has become a folder reads its source once more.

**Test.** `test_a_mirror_that_fails_deletes_nothing_though_a_name_has_changed_its_kind` in `test_copies_beside_colleagues.py`.
