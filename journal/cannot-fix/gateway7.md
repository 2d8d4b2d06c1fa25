# An NFS machine keeps a file's old bytes while it has the file open for writing

Bug: gateway7

**What is wrong.** While any program on an NFS machine has a file open for writing, later opens there can read the bytes from before a colleague's save.

**The way round.** Take a lock on the file before reading it, which makes Linux's NFS client drop its pages. Or save by `rename`, or use AheadFS's own client.

**Proof.** The old bytes come from the NFS client's page cache, and no request for them reaches the gateway. `nfs_update_inode` drops no pages for a new change count or size while the file has a writer on that machine.
Linux's own server over ext4 [gives the same old bytes](../bugs/an-nfs-client-keeps-pages-while-a-file-is-open-for-writing.md), with NFS 3 and 4.1, and with `noac,lookupcache=none`. So no attributes that the gateway shows can help.

The gateway has two other answers:

- `ESTALE` for the file's handle. The client then marks its one inode as stale, which takes the file from the writer, with whatever it has not sent.
- A second handle for the changed file, so that the client makes a second inode. With NFS 3, and from 4.1 on, an open of a name that the client has cached goes by the handle that it has, so the gateway is not asked for one.
  Where it is asked, two programs of one machine would have separate caches of one file, and miss each other's writes.

It could also make the colleague's save wait until the writer has closed. NFS 3 has no close, and with NFS 4 one idle editor would hold up every other machine for good.

**Test.** `test_a_colleagues_change_shows_at_the_next_open_though_the_machine_has_the_file_open` in `tests/nfs/faults.py`, which `./dev nfs` runs.
