# A mirror into a home failed on its own note

Bug: wall2
Found by: a tester of the fixes to the operator's tools

**How it showed.** With a mount inside the source, `ahead import old $HOME --mirror` ended with status 1 and `.local: it has no source`.

**Cause.** Read in the code: `SourceMounts::remember` writes below `$HOME/.local` after the surplus has been counted, and the verifying pass finds
that. By the code the next run deletes the note, so runs fail in turn, and every other one has no guard against a missing mount.

**Fix.** `Surplus::spare` protects the folder of notes, with those of other mirrors, and the folders that lead to it. An exclusion would not do: the
first note is written after the counting, into folders that may have been counted as surplus.

**Cost.** A mirror no longer deletes anything in that one folder.

**Test.** `test_a_mirror_into_the_users_home_verifies` and `test_a_mirror_into_the_users_home_keeps_its_note_of_mounts` in `test_changes_between_copies.py`.
