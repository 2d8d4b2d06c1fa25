# A clone failed while a colleague saved files

Bug: tools7
Found by: a tester of the operator's tools

**How it showed.** `ahead clone` of a colleague's tree ended with "Stale file handle; nothing was made" if any file was replaced or removed meanwhile.

**Cause.** Another's removed file is only for those who present a handle. The daemon took handles from its cache, and a tool's listing passes that by.

**Fix.** While a tool that has listed a tree is connected, the daemon keeps the listing's handles, and presents them where the cache has none. A verdict names only the first missing file, so the handles of its neighbours go with it.
Filling the cache instead would not have been exact, since that evicts.

**Cost.** About 40 bytes in the daemon for each listed file, until the tool ends, and a round trip for a batch that meets a removed file.

**Test.** `test_a_colleagues_tree_can_be_cloned_while_they_save_files`.
