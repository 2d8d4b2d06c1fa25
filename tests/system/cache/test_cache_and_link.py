"""The client's cache and link, and what they put on the wire."""
import os
import shutil
import time

import pytest
from harness import BIN, eventually, local
from harness.rigs.cache import DIGEST, misses, share_tree

MIB = 1 << 20


def traffic(client, script, **options):
    """The script's output, and the bytes that went up and down meanwhile."""
    before = client.wire_bytes()
    output = client.plain(script, **options).output
    return output, *(after - start for after, start in zip(client.wire_bytes(), before))


@pytest.mark.parametrize("ending", ["stop", "kill"])
@pytest.mark.lab(leases=True)
def test_the_cache_outlasts_a_restart_and_gives_nothing_stale(lab, ending):
    centre, _ = share_tree(lab)
    office = lab.client("office")
    office.plain(f"{BIN}/ahead warm tree")
    office.daemon("stop")
    office.daemon("start")
    office.daemon(ending)
    centre.plain("echo new > tree/d1/src/f1; rm tree/d2/src/f2; echo more > tree/d3/extra")
    office.daemon("start")
    output, _, down = traffic(office, DIGEST, cwd="tree")
    assert output == centre.plain(DIGEST, cwd="tree").output
    assert down < MIB / 2


def test_a_colleagues_new_folder_is_not_taken_to_stay_empty(lab):
    office, centre = lab.client("office"), lab.client("centre")
    before = office.wire_bytes()[1]
    centre.plain("mkdir new")
    eventually(lambda: office.wire_bytes()[1] > before + 60)  # more than a pong
    centre.plain("echo filled >new/file")
    job = office.run("cat new/file")
    assert job.output == "filled\n" and job.stats["processes_rolled_back"] == 0


def test_damage_from_an_unclean_stop_is_never_served(lab):
    _, digest = share_tree(lab)
    office = lab.client("office")
    office.plain(f"{BIN}/ahead warm tree")
    cache = office.folder / "state/cache"
    eventually((cache / "index").exists)
    office.daemon("kill")
    with open(cache / "1", "r+b") as segment:
        for offset in range(100, MIB, 100_000):
            os.pwrite(segment.fileno(), b"torn", offset)
    office.daemon("start")
    output, _, down = traffic(office, DIGEST, cwd="tree")
    assert output == digest
    assert down < MIB


def test_the_cache_can_be_deleted_while_it_is_in_use(lab):
    _, digest = share_tree(lab)
    office = lab.client("office")
    reader = office.start_plain(DIGEST, cwd="tree")
    while reader.process.poll() is None:
        shutil.rmtree(office.folder / "state/cache", ignore_errors=True)
        os.sched_yield()
    assert reader.finish().output == digest


def test_a_small_cache_holds_its_bound_and_serves_larger_files(lab):
    centre, digest = share_tree(lab, size=40_000)
    big = centre.plain("head -c 20M /dev/urandom | tee big | cksum").output
    office = lab.client("office", settings=['cache_size = "4MiB"'])
    output, _, down = traffic(office, DIGEST, cwd="tree")
    assert output == digest
    assert down < 2 * 8_000_000
    assert office.plain("cksum < big").output == big
    assert sum(file.stat().st_size for file in (office.folder / "state/cache").glob("[0-9]*")) <= 4 * MIB
    assert "raise cache_size" in office.plain(f"{BIN}/ahead warm .", status=1).errors


def test_a_small_job_leaves_a_large_tree_alone_and_a_large_one_rarely_misses(lab):
    _, digest = share_tree(lab, folders=30, files=20, size=50_000)
    office = lab.client("office")
    _, _, down = traffic(office, "cat tree/d7/src/* > /dev/null")
    assert down < 30_000_000 / 5
    assert office.plain(DIGEST, cwd="tree").output == digest
    assert misses(office) < 600 / 3


def test_what_the_other_side_has_is_not_sent(lab):
    centre, digest = share_tree(lab)
    centre.plain("head -c 8M /dev/urandom > big")
    office = lab.client("office")
    office.plain(f"{BIN}/ahead warm .")
    _, up, down = traffic(office, "cp big copy; cp -r tree tree2; head -c 1M /dev/urandom > own; cat own copy >/dev/null")
    assert up < 1.5 * MIB and down < MIB / 2
    assert centre.plain(f"cmp big copy; cd tree2; {DIGEST}").output == digest

    centre.plain("cp big edited; echo change | dd of=edited bs=1 seek=5000000 conv=notrunc")
    output, _, down = traffic(office, "cksum < edited")
    assert output == centre.plain("cksum < edited").output
    assert down < 1.5 * MIB


@pytest.mark.parametrize("run", ["plain", "run"])
@pytest.mark.parametrize("again", ["cat {local} >made", "rm made; cat {local} >made", "cat {local} >new; mv new made", "cp made copy"])
def test_what_a_user_writes_again_is_not_sent_again(lab, run, again):
    lab.client("owner").plain("chmod 777 .")
    client = lab.client("client", rtt="20ms", user="1001:1001")
    checksum = local("head -c 12M /dev/urandom | tee bytes | cksum", lab.scratch).output
    getattr(client, run)(f"cat {lab.scratch}/bytes >made")
    before = client.wire_bytes()[0]
    getattr(client, run)(again.format(local=lab.scratch / "bytes"))
    assert client.wire_bytes()[0] - before < MIB
    assert set(lab.client("colleague").plain("for file in *; do cksum <$file; done").output.splitlines(True)) == {checksum}


def test_warm_leaves_nothing_to_fetch(lab):
    share_tree(lab)
    office = lab.client("office")
    assert "200 files, 3.8 MiB" in office.plain(f"{BIN}/ahead warm tree").output
    assert "link     127." in office.plain(f"{BIN}/ahead status").output
    _, _, down = traffic(office, DIGEST, cwd="tree")
    assert down < MIB / 4


def test_an_outage_is_explained_then_fails_clearly_and_is_outlived(lab):
    office = lab.client("office", settings=['patience = "4s"'])
    status = f"{BIN}/ahead status {office.mount}"
    office.link("--cut")
    writer = local(f"echo lost > {office.mount}/file", status=1)
    assert "Input/output error" in writer.errors
    assert ": no answer" in local(status, status=1).output
    office.link("--heal")
    eventually(lambda: local(f"echo kept > {office.mount}/file", status=None).status == 0)
    assert lab.client("other").plain("cat file").output == "kept\n"


def test_a_round_trip_that_jumps_keeps_its_connection(lab):
    office = lab.client("office", "1ms")
    office.plain("echo 1 > file")
    descriptor = os.open(office.mount / "file", os.O_WRONLY | os.O_APPEND)
    office.link("--rtt", "5s")
    os.write(descriptor, b"2\n")
    os.fsync(descriptor)
    office.link("--rtt", "1ms")
    os.close(descriptor)
    assert office.plain("cat file").output == "1\n2\n"
    assert lab.logs()["office"].count("connected to") == 1


@pytest.mark.unsanitized
def test_a_skewed_clock_is_corrected(lab):
    office = lab.client("office", skew="-5m")
    made, now = map(int, office.plain("touch file; stat -c %Y file; date +%s").output.split())
    assert abs(made - now) < 60


def test_a_command_gets_what_it_used_before_with_its_first_miss(lab):
    centre, _ = share_tree(lab, folders=20, files=10, size=20_000)
    large = os.urandom(3_000_000)
    (lab.scratch / "large").write_bytes(large)
    centre.plain(f"echo > first; cp {lab.scratch}/large .")
    # It reads the files only the first time, so only the access history can bring them again.
    script = f"cat first; if [ ! -e {lab.scratch}/ran ]; then cat tree/d*/src/f[13] large; fi | cksum"
    office = lab.client("office")
    office.run(script)
    eventually(lambda: list((office.folder / "state").glob("history/*")))
    (lab.scratch / "ran").touch()
    centre.plain("head -c 300000 /dev/urandom > first")
    office.daemon("stop")
    shutil.rmtree(office.folder / "state/cache")
    office.daemon("start")
    office.run(script)
    used = [path.read_bytes() for path in (lab.scratch / "tree").glob("d*/src/f[13]")]
    used += [large[at:at + 1000] for at in range(0, len(large), 65536)]

    def all_cached():
        cached = b"".join(path.read_bytes() for path in (office.folder / "state/cache").glob("[0-9]*"))
        return all(content in cached for content in used)
    eventually(all_cached, 20)


@pytest.mark.parametrize("two_reads", ["cksum objects/1[01]", "exec 3<objects/10 4<objects/11; sync .; cksum <&3; cksum <&4"],
                         ids=["at once", "after their opens are confirmed"])
def test_large_files_bring_their_neighbours_but_not_all(lab, two_reads):
    local("mkdir objects; for n in {10..49}; do head -c 500k /dev/urandom >objects/$n; done", lab.scratch)
    lab.client("centre").run(f"cp -r {lab.scratch}/objects .")
    office = lab.client("office")
    office.run(f"ls objects; {two_reads}")
    office.run("cksum objects/20")

    def is_cached(name):
        start = (lab.scratch / "objects" / name).read_bytes()[:1000]
        return any(start in path.read_bytes() for path in (office.folder / "state/cache").glob("[0-9]*"))
    eventually(lambda: is_cached("21"), 20)
    assert office.wire_bytes()[1] < 8 * MIB


@pytest.mark.parametrize("cache", ["deleted", "small"])
def test_a_job_reads_right_whatever_becomes_of_the_cache(lab, cache):
    centre, _ = share_tree(lab, size=40_000)
    script = f"{DIGEST}; cp -r d1 copy; cmp big copy/../big; cat copy/src/* | cksum; rm -r copy"
    centre.plain("head -c 10M /dev/urandom > big", cwd="tree")
    office = lab.client("office", settings=['cache_size = "4MiB"'] if cache == "small" else [])
    job = office.start(script, cwd="tree")
    while cache == "deleted" and job.process.poll() is None:
        shutil.rmtree(office.folder / "state/cache", ignore_errors=True)
        time.sleep(0.02)
    assert job.finish().output == centre.plain(script, cwd="tree").output


def test_a_disk_smaller_than_the_cache_serves_reads_and_a_full_one_says_so(lab):
    expected = lab.client("centre").plain("head -c 40M /dev/urandom | tee big | cksum").output
    office = lab.client("office")
    office.daemon("stop")
    cache = office.folder / "state/cache"
    if local(f"mount -t tmpfs -o size=12m,mode=700 small {cache}", status=None).status != 0:
        pytest.skip("making a small disk needs root")
    try:
        office.daemon("start")
        assert office.run("cksum < big").output == office.plain("cksum < big").output == expected
        office.daemon("stop")
        local(f"rm -f {cache}/*; cat /dev/zero > {cache}/junk", status=1)
        office.daemon("start")
        assert "No space left" in office.plain("echo kept > new; cat big", status=1).errors
        assert lab.client("other").plain("cat new").output == "kept\n"
    finally:
        local(f"umount -l {cache}")
