"""A gateway's mount beside colleagues who change the same names, a lock that another has lost, and a group that is down."""
import os
import time

import pytest
from harness import ahead, eventually
from harness.rigs import gateway as gateway_rig
from harness.rigs.gateway import serve, start_serving

centre, gateway = gateway_rig.centre, gateway_rig.gateway
pytestmark = [pytest.mark.skipif(os.geteuid() != 0, reason="a gateway's daemon needs root"), pytest.mark.lab(leases=False)]
RACES, ROUND_TRIP = 60, 0.5


def race(centre, gateway, setup, source, rival):
    """In each of many folders at once, the gateway makes the call that `prepare` of `source` gives, and a colleague runs `rival`.

    The colleague comes to each a fifth of a round trip later, and so between any two of the gateway's requests."""
    centre.plain(f"umask 0; for n in $(seq 0 {RACES - 1}); do mkdir $n; (cd $n; {setup}); done")
    server = start_serving(gateway, source + f"""
        from concurrent.futures import ThreadPoolExecutor
        calls = [prepare(os.open(str(n), os.O_RDONLY)) for n in range({RACES})]
        print("ready"), input()
        print(*ThreadPoolExecutor({RACES}).map(outcome, calls))""")
    assert server.read_line() == "ready\n", server.errors
    gateway.link("--rtt", f"{ROUND_TRIP * 1000:.0f}ms")
    server.tell()
    theirs = []
    for n in range(RACES):
        theirs.append(rival(centre.mount / str(n)))
        time.sleep(ROUND_TRIP / 5)
    gateway.link("--rtt", "0ms")
    return set(zip(theirs, server.finish().output.split(), strict=True))


def rename(source, target):
    try:
        return os.rename(source, target) or "moved"
    except FileNotFoundError:
        return "ENOENT"


@pytest.mark.parametrize("target", ["taken", "mine"], ids=["same name", "another name"])
def test_of_two_renames_of_one_file_only_one_succeeds(centre, gateway, target):
    outcomes = race(centre, gateway, "touch task", """
        def prepare(folder): return lambda: os.rename("task", "taken", src_dir_fd=folder, dst_dir_fd=folder) or 'moved'""",
                    lambda folder: rename(folder / "task", folder / target))
    assert outcomes <= {("moved", "ENOENT"), ("ENOENT", "moved")}


@pytest.mark.parametrize("is_replaced", [True, False], ids=["replaced", "moved"])
def test_a_folder_that_a_colleague_moves_out_of_the_way_of_an_rmdir_keeps_its_names(centre, gateway, is_replaced):
    def set_aside(folder):
        os.rename(folder / "out", folder / "kept")
        if is_replaced:
            os.mkdir(folder / "out")
    holder = start_serving(gateway, f"""
        os.umask(0)
        for n in range({RACES}): os.makedirs(f"made{{n}}"), os.open(f"made{{n}}/file", os.O_CREAT)
        print("open"), input()
        print(*(len(os.listdir(f"{{n}}/kept")) for n in range({RACES})))""")
    assert holder.read_line() == "open\n", holder.errors
    race(centre, gateway, "mv ../made$n out", """
        def prepare(folder): return lambda: os.rmdir("out", dir_fd=folder)""", set_aside)
    holder.tell()
    assert holder.finish().output.split() == ["1"] * RACES


@pytest.mark.known_bug("kernel3", controls=("another user",))
@pytest.mark.lab(settings=['lock_lease = "2s"'])
@pytest.mark.parametrize("user", ["ALICE", "BOB"], ids=["same user", "another user"])
def test_a_lost_lock_keeps_nobody_but_its_holder_from_the_file(centre, gateway, user):
    centre.plain("umask 0; echo text >file")
    holder = start_serving(gateway, 'print(lock(os.open("file", os.O_RDONLY), fcntl.LOCK_SH)), input()')
    assert holder.read_line() == "locked\n", holder.errors
    gateway.link("--cut")
    centre.plain("flock file true")
    gateway.link("--heal")
    seen = serve(gateway, f"""
        become({user})
        print(lock(os.open("file", os.O_RDONLY), fcntl.LOCK_SH), outcome(lambda: open("file").read()))""")
    holder.tell(), holder.finish()
    assert seen == ["locked", "text"]


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("target", ["far/b", "far/a"], ids=["between folders", "within a folder"])
def test_a_file_moves_between_folders_while_a_move_waits_for_another_group(lab, centre, gateway, target):
    """The NFS server takes the kernel's lock on moves before its first request about a name. rename(2) has asked about both
    folders by then, so the group goes down after seven of its eleven round trips."""
    lab.volume("create", "far", group=2)
    centre.plain("umask 0; chmod 777 far; mkdir a b far/a far/b; touch a/file far/a/file")
    movers = [start_serving(gateway, f"""
        source, target = (os.open(path, os.O_RDONLY) for path in {folders})
        print("ready"), input(), os.rename("file", "moved", src_dir_fd=source, dst_dir_fd=target)""")
              for folders in (("far/a", target), ("a", "b"))]
    far, near = movers
    assert [mover.read_line() for mover in movers] == ["ready\n"] * 2
    gateway.link("--rtt", "1s")
    far.tell(), time.sleep(7)
    lab.server(2, "kill")
    gateway.link("--rtt", "0ms")
    try:
        near.tell()
        eventually(lambda: near.process.poll() is not None, seconds=30)
    finally:
        lab.server(2, "start")
        far.finish(status=None), near.finish()


@pytest.mark.lab(servers=2, groups=2)
def test_a_thread_of_the_nfs_server_is_told_to_try_later_while_only_its_volume_is_down(lab, centre, gateway):
    """Or one upload would take all that server's threads. The first write is on its way before the outage is known."""
    lab.volume("create", "far", group=2)
    centre.plain("chmod 777 far")
    server = start_serving(gateway, """
        libc.prctl(15, b"nfsd")
        file = os.open("far/out", os.O_RDWR | os.O_CREAT)
        print("open"), input()
        print(outcome(lambda: os.pwrite(file, b"refused", 0)), outcome(lambda: os.fstat(file))), input()
        while outcome(lambda: os.pwrite(file, b"new", 0)) == "ETIMEDOUT": pass""")
    assert server.read_line() == "open\n", server.errors
    lab.server(2, "kill"), server.tell()
    assert server.read_line() == "ETIMEDOUT ETIMEDOUT\n"
    lab.server(2, "start"), server.tell(), server.finish()
    assert centre.plain("cat far/out").output == "new"


@pytest.mark.lab(servers=2, groups=2)
def test_a_df_takes_no_thread_of_the_nfs_server_while_only_its_volume_is_down(lab, centre, gateway):
    lab.volume("create", "far", group=2)
    centre.plain("chmod 777 far")
    server = start_serving(gateway, """
        libc.prctl(15, b"nfsd")
        folder = os.open("far", os.O_PATH)
        print("open"), input()
        print(outcome(lambda: os.fstatvfs(folder)))""")
    assert server.read_line() == "open\n", server.errors
    lab.server(2, "kill"), server.tell()
    try:
        eventually(lambda: server.process.poll() is not None, seconds=30)
    finally:
        lab.server(2, "start")
    assert server.finish().output == "ETIMEDOUT\n"


def test_nothing_is_saved_to_a_file_that_a_colleague_has_replaced(centre, gateway):
    """The NFS server opens by handle, or shares the open file that it has. ESTALE sends its client back to the name."""
    centre.plain("umask 0; echo old >file; echo new >new")
    server = start_serving(gateway, """
        handle, shared = handle_of("file"), os.open("file", os.O_RDWR)
        print("open"), input()
        print(outcome(lambda: os.open(path_of(handle, BOB), os.O_WRONLY)))
        print(outcome(lambda: os.ftruncate(shared, 0)), outcome(lambda: os.write(shared, b"mine")))
        print(os.pread(shared, 9, 0).decode())""")
    assert server.read_line() == "open\n", server.errors
    centre.plain("mv new file")
    server.tell()
    assert server.finish().output.split() == ["ESTALE"] * 3 + ["old"]


def test_a_volumes_first_snapshot_changes_the_time_by_which_nfs_clients_keep_its_names(lab, gateway):
    def changed():
        return int(*serve(gateway, 'print(os.stat(".").st_ctime_ns)'))
    before = changed()
    ahead(f"snapshot create {lab.folder} / monday")
    assert before < changed() == changed()
