# An import put another's unfinished copy in place

Found by: a reading of the code

**How it showed.** Two imports replaced one file at once. The first gave the file's name to what the second had only begun.

**Cause.** The hidden name was a hash of the file's name. The second took the first's file for a leftover, and made its own under that name, or went
on writing the same one. A rename goes by name.

**Fix.** The hidden name also has digits for the source's version, and random ones. So it never leads to a second file, and only a run with the same
source carries on with it. One whose hidden file has been removed fails, and replaces nothing. Exports share this code.

**Cost.** An interrupted replacement starts afresh if its source has changed since.

**Test.** `test_an_import_never_puts_anothers_unfinished_copy_in_place` in `tests/system/copying/test_imports_into_one_folder.py`.

**Wrong guesses.** That a guess about the name, before the rename, would do. Local disk has no such thing, and it leaves two writers in one file.
