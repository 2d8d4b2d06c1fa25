# A mirror left a folder above a volume open

Bug: rights3
Found by: a tester of rights

**How it showed.** The folder was closed on the filer. Every later mirror failed, and on the share it stayed open.

**Cause.** That of [the import which stopped there](an-import-stopped-at-a-folder-above-a-volume.md), which another tester found at the same time.

**Fix.** The same.

**Cost.** The same.

**Test.** `test_a_mirror_changes_the_rights_of_a_folder_above_a_volume`.
