# An orderly stop that is exact

**The problem.** A daemon that was told to stop gave unsaved writes 5 s, but went on taking new ones meanwhile. It then stopped its client, and every request in
hand or still to come got `EIO`. That could mean "saved", "never sent" or "in the spool, for the next daemon". A job outlives its daemon, so it looked at the file's
bytes and times to find out which, and a colleague could fool each such look (twice1, audit2, daily3).

**What a stop does now** (`Workers::finish_changes`, `Mount::~Mount`):

1. A request that would change the share gets `ENOTCONN`, untried. Looks, locks, closes, `fsync`, pages of mappings and the daemon's own requests are still served.
2. The changes in hand are answered, and the writes that were taken are saved. The two have 5 s in all.
3. If both succeeded, and no open file has a loss to report, `LeaseTable::has_saved_all` is set for that user.
4. The client stops. A look that this cuts short gets `ENOTCONN` too. A change that is still in doubt keeps its `EIO`, and the flag is then unset.

So `ENOTCONN` always means that the request had no effect, as it does on a dead mount. The flag adds that the same holds for `ECONNABORTED`, which the kernel gives
to what it had queued as the device closed, and that no earlier write is lost.

**Options.** Only the last was built. The others were weighed against the code.

| | Why not |
|---|---|
| Hold every new request until the flag is set, and then fail it | A held `write` or `mkdir` keeps its inode locked in the kernel. A request in hand may need that lock, through the daemon's own calls on the mount, or need a page to be written. Each such stop would run into its deadline and count as a crash |
| Fail every new request at once | A page that is refused gives `SIGBUS` seconds before a job can know that its daemon is ending, and a rename in hand waits for pages |
| Refuse pages too, once the calls are done | A file that is opened meanwhile drops the refused pages, and a mapping then reads its old bytes. Stores are left out of the flag instead: a job that has any ends anyway |
| Fail changes at once, and serve the rest | A caller can be told before the flag is set, so a job reads that only once the daemon has gone |

**One call can be two requests.** A large `write` that meets the stop comes back short, which is exact. At first that call stayed open, so its file's `close` sent
the empty batch that ends it too late, and gave `EIO`. The stop now ends such calls before it saves. Before Linux 6.6 an `O_SYNC` write through the page cache is
a WRITE and then an FSYNC, and fails whole if the second does. The flag stays unset while such an FSYNC is owed. That case was read, and not run.

**Test.** `tests/system/restarts/test_orderly_stop.py`. All four of its cases failed before.
