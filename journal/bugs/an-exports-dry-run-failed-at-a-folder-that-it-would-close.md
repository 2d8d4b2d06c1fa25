# An export's dry run failed at a folder that it would close

Bug: wall4
Found by: a tester of the fixes to the operator's tools

**How it showed.** After `chmod 700` of a folder of the source, `ahead export --mirror --dry-run` ended with status 1 and `it was changed or replaced
meanwhile` for that folder's copy, though nothing had changed during the run.

**Cause.** Read in the code: `close_before_filling` notes the new mode in the entry though a dry run drops the change. `LocalTree::list_one` then
finds another mode on disk, so nothing below is listed.

**Fix.** A dry run goes on with the entry as it was listed.

**Cost.** None.

**Test.** `test_an_exports_dry_run_lists_what_it_would_delete_in_a_folder_that_it_would_close` in `test_changes_between_copies.py`.
