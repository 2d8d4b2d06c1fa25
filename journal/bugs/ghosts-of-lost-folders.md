# Volumes far below a restored one kept the ghosts of its lost folders

Bug: tops8
Found by: a tester of the operator's tools

**How it showed.** After `restore --volume`, closing a restored folder did not shut people out of a volume two levels below it.
Opening it did not let them in, and a `chmod` of the volume between gave them `ESTALE` for good.

**Cause.** Restored folders have new numbers. Only a volume that had lost its name was given the new ones.

**Fix.** Any volume whose folders above differ from the table's is anchored again, and mending one volume goes on to those below
it. The table shows the work as unfinished until it is done, so the command can be run again.

**Cost.** None.

**Test.** The tests of restored folders in `tests/system/volumes/test_replicas_of_ancestor_directories.py`.
