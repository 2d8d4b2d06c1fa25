# A private hard link closed a removed file to its own owner

Bug: rights17
Found by: a tester of rights

**How it showed.** Root kept a `cp -al` copy in a folder of mode 0700. A user removed their own open files, and got `ESTALE` from them and
`EACCES` from the snapshot.

**Cause.** A folder was forgotten with its last name of a file, unless it was the only one. The file was then judged by the private folder
alone.

**Fix.** The row remembers a name that was removed, though not one that was moved. It leads to the file by the rules for a removed one: for
its owner or a holder of a handle, if the folder is still open to them, for `orphan_grace` or while the file is kept open. Afterwards it
counts only for snapshots.

**Cost.** Removing one of several links writes a row in the table of orphans, and the file's row again when that lapses. It needs format
version 12. `ln` and then `rm` hides a file only after the grace, where `mv` does so at once.

**What remains.** Only the latest 16 removed names of a file are remembered.

**Test.** `test_a_removed_file_stays_usable_though_a_private_folder_has_a_link_to_it` and
`test_a_removed_name_leads_to_a_privately_linked_file_only_while_that_is_kept_open`.
