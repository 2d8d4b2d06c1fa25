# Damage that a server met as it started raised no alarm

Bug: wcheck1
Found by: the promise check, with `--harsh --seed 111`

**How it showed.** A server had started while its disk gave corrupt reads. When a volume later moved away, the whole server ended with "the store is damaged".
With one flipped bit in the root's inode, a server stayed behind for good and copied no store.

**Cause.** A store reports damage only the first time, and opening the log reads the root before the server listens for that.

**Fix.** The server looks once more when it has begun to listen, and replaces the store as for any other damage. The exit was seen only in that run, so that this prevents it is by reading.

**Cost.** None.

**Test.** `test_a_store_whose_root_inode_is_damaged_is_replaced`.
