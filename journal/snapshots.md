# Snapshots and clones

**Problem.** A firm takes a snapshot every hour and keeps dozens, of volumes with millions of files. Content was already a
hash tree that any number of files can share. But rows are changed in place, are keyed by inode, and point back at their
folders.
