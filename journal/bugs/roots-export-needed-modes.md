# Root could export no folder to a disk that keeps no modes

Bug: storeb2
Found by: a tester of the first fixes

**How it showed.** Where a new folder does not get the mode that was asked for, root's export left out every folder, saying that it
had been "changed or replaced meanwhile". Before the fix of s20 it copied them.

**Cause.** That fix knew a new folder by its mode alone.

**Fix.** An empty folder is accepted too, since whoever could put it there could also have replaced it with her own.

**Cost.** None.

**Test.** The last of `tests/system/copying/test_import_and_export.py`.
