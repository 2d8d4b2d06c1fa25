# A mirror could not resume a staged folder whose source had changed

Bug: wall6
Found by: a tester of the fixes to the operator's tools

**How it showed.** The file `results` became a folder, and the next import failed at a quota, which left a staged folder. An unreadable file elsewhere
does that too. If `results/a` then became a folder as well, each further import failed with `it was changed, or its folder was moved or removed
meanwhile`. If it was only removed, the next mirror failed its verification, and the one after passed.

**Cause.** Read in the code: `Pass::delete_surplus` goes through `other_kinds_` from the top, so the outer folder is renamed before the inner one's
way is used. And `measure` does not descend into a resumed staged folder, so what is surplus there is never counted or deleted.

**Fix.** What has changed its kind takes its name deepest first, and the surplus is counted inside a staged folder too.

**Cost.** None.

**Test.** `test_a_mirror_resumes_a_staged_folder_whose_source_has_changed` in `test_changes_between_copies.py`.
