"""A client's cache that is damaged, out of date or nearly full."""
import subprocess
import time

import pytest
from harness import PYTHON, ahead, eventually, local
from harness.controls import trigger
from harness.rigs.file import script_file


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("keeps_cache", [pytest.param(True, id="cache kept"), pytest.param(False, id="control")])
def test_a_restarted_client_shows_no_access_list_that_the_servers_have_lost(lab, keeps_cache):
    """Alice grants user 1111 the right to write, and sets an xattr. The server comes back with an earlier disk, and Bob makes
    other changes. Her restarted client neither shows what was lost, nor saves it again."""
    def set_note(text):
        return f"""{PYTHON} -c 'import os; os.setxattr("file", "user.note", b"{text}")'"""
    read_note = f"""{PYTHON} -c 'import os; print(os.getxattr("file", "user.note").decode())'"""
    named_users = "getfacl -n file | grep '^user:[0-9]'"
    alice = lab.client("alice")
    alice.plain("echo text >file")
    data, copy = lab.folder / "server-1/data", lab.scratch / "copy"
    lab.server(1, "stop"), local(f"cp -a {data} {copy}"), lab.server(1, "start")
    alice.plain(f"setfacl -m u:1111:rw file; {set_note('lost')}; getfacl file"), alice.run(read_note)
    alice.daemon("stop")
    lab.server(1, "stop"), local(f"rm -r {data}; mv {copy} {data}"), lab.server(1, "start")
    bob = lab.client("bob")
    bob.plain(f"setfacl -m u:2222:r file; {set_note('true')}")
    if not keeps_cache:
        local(f"rm -r {alice.folder}/state/cache")
    alice.daemon("start")
    seen = alice.plain(named_users).output.split(), alice.run(read_note).output
    alice.plain("setfacl -m u:3333:r file")
    assert (*seen, bob.plain(named_users).output.split()) == (["user:2222:r--"], "true\n", ["user:2222:r--", "user:3333:r--"])


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("ending", [pytest.param("stop", id="clean stop"), pytest.param("kill", id="control")])
def test_damage_to_the_cache_after_a_clean_stop_is_never_served(lab, ending):
    """One bit of a cached file flips on local disk while the daemon is stopped. The next daemon fetches the file again."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("seq 100000 >file"), office.plain("cat file >/dev/null")
    cache = office.folder / "state/cache"
    eventually(lambda: ending == "stop" or (cache / "index").exists()), time.sleep(0.5)
    office.daemon(ending)
    segment, = (path for path in cache.glob("[0-9]*") if b"\n54321\n" in path.read_bytes())
    segment.write_bytes(segment.read_bytes().replace(b"\n54321\n", b"\n54320\n"))
    office.daemon("start")
    office.plain("cp file copy")
    centre.plain("cmp file copy")


@trigger("read", "mapping")
def test_a_cache_file_that_is_cut_short_costs_only_time(lab, case):
    """P49. It need not happen during the call: a job that has the file open gets EIO from any later read, or SIGBUS from a
    mapping. read_chunk() gives -EIO for a short read, where -ENOENT would fetch it again (run/runtime/vfs/content.cc)."""
    office = lab.client("office")
    lab.client("centre").plain("head -c 3M /dev/urandom >file")
    expected = office.plain("md5sum <file").output[:32]
    program = script_file(lab, f"""import hashlib, mmap, os
file = os.open("file", 0); os.pread(file, 3 << 20, 0); print(flush=True); input()
print(hashlib.md5(mmap.mmap(file, 0, mmap.MAP_PRIVATE) if {case == "mapping"} else os.pread(file, 3 << 20, 0)).hexdigest())""")
    job = office.start(f"exec {PYTHON} {program}", stdin=subprocess.PIPE)
    job.read_line()
    local(f"{'rm' if case == 'control' else 'truncate -s 0'} {office.folder}/state/cache/[0-9]*")
    job.tell()
    assert job.finish(None).output == expected + "\n", (job.status, job.errors)


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("has_half", [pytest.param(True, id="half cached long ago"), pytest.param(False, id="control")])
def test_warm_leaves_a_tree_that_fits_wholly_cached(lab, has_half):
    """P106: `ahead warm` leaves a whole tree cached, or refuses it. Of a tree of 12.5 MiB in a cache of 16, it succeeds and
    leaves only half.

    Warmer::survey passes over a small file that is cached without touching its segment, so fetching the others evicts it."""
    lab.client("centre").plain("""mkdir -p deep/er/tree/{a,b} deep/other/x; cd deep; head -c 9M /dev/urandom >other/x/big
        for file in er/tree/{a,b}/{1..50}; do head -c 128K /dev/urandom >$file; done""")
    office = lab.client("office", settings=['cache_size = "16MiB"'])
    if has_half:
        ahead(f"warm {office.mount}/deep/er/tree/a"), office.plain("cat deep/other/x/big >/dev/null")
    ahead(f"warm {office.mount}/deep/er/tree")
    before = office.wire_bytes()[1]
    office.plain("cat deep/er/tree/{b,a}/* >/dev/null")
    assert office.wire_bytes()[1] - before < 1 << 20


def test_an_access_list_that_has_left_the_cache_is_fetched_again(lab):
    alice = lab.client("alice")
    alice.plain("touch file; setfacl -m u:1111:r file")
    alice.daemon("stop"), alice.daemon("start")
    assert alice.plain("setfacl -m u:2222:r file; getfacl -n file | grep '^user:[0-9]'").output.split() == [
        "user:1111:r--", "user:2222:r--"]
