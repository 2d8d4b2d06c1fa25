# A restore dropped the lists of the folders above a young volume

Bug: rights6
Found by: a tester of rights

**How it showed.** The user whom those lists named was shut out of the restored volume, and nothing said so.

**Cause.** For a volume that is younger than the snapshot above it, the backup kept only the inodes of the folders on its path.

**Fix.** It keeps their lists and xattrs too. An older backup has neither, and still gives such a folder a mode that lets in no more people.

**Cost.** A round trip for each folder above a volume, and two added fields.

**Test.** `test_a_restore_keeps_the_lists_of_the_folders_on_the_way_to_a_young_volume`.
