"""A gateway's mount, used as the kernel's NFS server uses it: by handles, and as one user after another on the same thread.

tests/nfs/walk.py has the real server and client, which need a machine of their own."""
import os
import subprocess

import pytest
from harness import PYTHON, Lab, ahead, eventually
from harness.rigs import gateway as gateway_rig
from harness.rigs.gateway import ALICE, serve, start_serving

centre, gateway = gateway_rig.centre, gateway_rig.gateway
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a gateway's daemon needs root")


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_handles_outlast_the_daemon_below_folders_that_cannot_be_listed(lab, centre, gateway, end):
    lab.volume("create", "volume")
    centre.plain(f"""mkdir -p volume/home/hidden/deep; cd volume; echo text >home/hidden/deep/file
                     chown {ALICE} home; chmod 700 home; chmod 711 . home/hidden""")
    file, folder = serve(gateway, 'print(handle_of("volume/home/hidden/deep/file"), handle_of("volume/home/hidden/deep"))')
    gateway.daemon(end)
    centre.plain("cd volume/home/hidden; mv deep/file moved; touch deep/new")
    gateway.daemon("start")
    assert serve(gateway, f"""
        for user in BOB, ALICE:
            print(outcome(lambda: open(path_of("{file}", user)).read()), outcome(lambda: os.listdir(path_of("{folder}", user))))
        print(handle_of("volume/home/hidden/moved"), open(path_of("{folder}", ALICE) + "/../moved").read())
        """) == ["EACCES", "EACCES", "text", "['new']", file, "text"]


def test_handles_of_what_has_gone_or_never_was_are_stale(lab, centre, gateway):
    centre.plain("echo old | tee file removed open")
    ahead(f"snapshot create {lab.folder} / monday")
    server = start_serving(gateway, """
        handles = [handle_of(path) for path in (".snapshot/monday/file", "removed", "open")]
        handles += [handles[1][:16] + high + handles[1][24:] for high in ("ffffffff", "0000403f", "07000000")]
        kept = open("open")
        print(open(path_of(handles[0], ALICE)).read().strip()), input()
        for handle in handles: print(outcome(lambda: open(path_of(handle, ALICE)).read()))
        print(open(".snapshot/tuesday/file").read())""")
    assert server.read_line() == "old\n", server.errors
    centre.plain("echo new >file; rm removed open")
    ahead(f"snapshot delete {lab.folder} / monday")
    ahead(f"snapshot create {lab.folder} / tuesday")
    server.tell()
    assert server.finish().output.split() == ["ESTALE", "ESTALE", "old", "ESTALE", "ESTALE", "ESTALE", "new"]


def test_a_file_that_one_user_opened_serves_another_only_with_their_own_rights(centre, gateway):
    centre.plain(f"mkdir -m 700 team; echo plans >team/plans; chmod 666 team/plans; setfacl -m u:{ALICE}:rx team")
    assert serve(gateway, """
        files = [os.open("diary", os.O_RDWR | os.O_CREAT, 0o600), os.open("team/plans", os.O_RDWR)]
        os.write(files[0], b"diary")
        for user in BOB, 0, ALICE:
            become(user)
            for file in files: print(outcome(lambda: os.pread(file, 5, 0).decode()), outcome(lambda: os.pwrite(file, b"!", 5)))
        become(0), os.mkdir("roots")""") == ["EACCES"] * 8 + ["diary", "1", "plans", "1"]
    assert centre.plain("stat -c %u diary roots; cat diary team/plans").output == f"{ALICE}\n65534\ndiary!plans!"


@pytest.mark.parametrize("mode", ["O_WRONLY", "O_RDWR"])
def test_a_write_is_saved_when_it_returns(centre, gateway, mode):
    gateway.link("--rtt", "100ms")
    server = start_serving(gateway, f'print(os.write(os.open("file", os.{mode} | os.O_CREAT), b"x" * 3000000)), input()')
    assert server.read_line() == "3000000\n", server.errors
    gateway.link("--cut")
    assert (centre.mount / "file").read_bytes() == b"x" * 3000000
    gateway.link("--heal")


@pytest.mark.parametrize("read", ["os.pread", "spliced"])
def test_an_open_file_shows_a_change_that_keeps_its_size_and_time(centre, gateway, read):
    centre.plain("printf old >file; touch -d 2020-01-01 file")
    server = start_serving(gateway, f"""
        file = os.open("file", os.O_RDONLY)
        for _ in sys.stdin: print({read}(file, 9, 0).decode(), os.fstat(file).st_ctime_ns)""")
    server.tell()
    old, before = server.read_line().split()
    centre.plain("printf new 1<>file; touch -d 2020-01-01 file")
    server.tell()
    new, after = server.finish().output.split()
    assert (old, new) == ("old", "new") and int(before) < int(after)


def test_a_written_page_does_not_outlast_a_colleagues_return_to_the_old_bytes_and_time(centre, gateway):
    centre.plain("umask 0; printf %-4096s old >file; cp -p file original")
    server = start_serving(gateway, """
        reader, writer = os.open("file", os.O_RDONLY), os.open("file", os.O_WRONLY)
        os.write(writer, b"w" * 4096), print(), input()
        print(spliced(reader, 3, 0).decode())""")
    server.read_line(), centre.plain("cp -p original file"), server.tell()
    assert server.finish().output == "old\n"


def test_a_listing_goes_on_from_its_place_in_a_folder_that_is_opened_anew(centre, gateway):
    centre.plain("mkdir -m 777 folder; touch folder/{1..60}")
    names = serve(gateway, """
        place, entries = 0, ctypes.create_string_buffer(24)
        while True:
            folder = os.open("folder", os.O_RDONLY)
            os.lseek(folder, place, os.SEEK_SET)
            if libc.getdents64(folder, entries, 24) <= 0: break
            place, name = int.from_bytes(entries[8:16], "little"), entries[19:].split(b"\\0")[0].decode()
            print(name), os.close(folder)
            if name.isdigit(): os.unlink("folder/" + name)""")
    assert sorted(names) == sorted([".", "..", *map(str, range(1, 61))]) and centre.plain("ls folder").output == ""


def test_locks_hold_between_a_gateway_and_a_client(centre, gateway):
    def is_free(name, how):
        return centre.plain(f"{PYTHON} -c 'from fcntl import *; file = open(\"{name}\", \"r+\"); {how}'", status=None).status == 0

    whole, flock = "lockf(file, LOCK_EX | LOCK_NB)", "flock(file, LOCK_EX | LOCK_NB)"
    centre.plain("umask 0; touch whole part theirs")
    centre.start_plain("exec 3<theirs; flock 3; echo; read -r _", stdin=subprocess.PIPE).read_line()
    server = start_serving(gateway, """
        whole, part, theirs = (open(name, "r+") for name in ("whole", "part", "theirs"))
        print(lock(whole), lock(part, fcntl.LOCK_EX, 10), lock(theirs)), input()
        become(BOB)  # as for a client that has gone
        whole.close(), fcntl.lockf(part, fcntl.LOCK_UN, 10)
        print(), input()""")
    assert server.read_line() == "locked locked EAGAIN\n", server.errors
    assert not is_free("whole", whole) and not is_free("whole", flock) and not is_free("part", whole)
    assert is_free("part", "lockf(file, LOCK_EX | LOCK_NB, 10, 10)") and is_free("theirs", whole)
    server.tell(), server.read_line()
    assert is_free("whole", whole) and is_free("whole", flock) and is_free("part", whole)


@pytest.mark.lab(settings=['lock_lease = "3s"'])
def test_the_holder_of_a_lost_lock_can_no_longer_use_its_file(centre, gateway):
    server = start_serving(gateway, """
        file = os.open("file", os.O_RDWR | os.O_CREAT)
        print(lock(file)), input()
        print(outcome(lambda: os.write(file, b"stale")), outcome(lambda: os.ftruncate(file, 0)))
        print(outcome(lambda: os.read(file, 9)))
        os.close(file)
        print(open("file").read())""")
    assert server.read_line() == "locked\n", server.errors
    gateway.link("--cut")
    centre.plain("flock file true; echo theirs >file")
    gateway.link("--heal")
    server.tell()
    assert server.finish().output.split() == ["EIO", "EIO", "EIO", "theirs"]


@pytest.mark.lab(settings=['lock_lease = "3s"'])
def test_the_holder_of_a_lost_lock_reads_no_cached_page(centre, gateway):
    centre.plain("umask 0; echo text >file")
    server = start_serving(gateway, """
        file = os.open("file", os.O_RDWR)
        spliced(file, 4, 0), print(lock(file)), input()
        print(outcome(lambda: spliced(file, 4, 0)))""")
    assert server.read_line() == "locked\n", server.errors
    gateway.link("--cut")
    centre.plain("flock file true")
    gateway.link("--heal")
    server.tell()
    assert server.finish().output == "EIO\n"


def test_a_handle_outlasts_a_rename_in_a_folder_that_cannot_be_listed_until_that_is_closed(centre, gateway):
    centre.plain("mkdir -m 711 hall; echo text >hall/old")
    (handle,) = serve(gateway, 'print(handle_of("hall/old"))')
    for change, found in ("mv hall/old hall/new", "text"), ("chmod 700 hall", "EACCES"):
        centre.plain(change)
        assert serve(gateway, f'print(outcome(lambda: open(path_of("{handle}", ALICE)).read()))') == [found]


def test_a_folders_time_after_a_change_does_not_vouch_for_a_colleagues_name(centre, gateway):
    server = start_serving(gateway, """
        for name in sys.stdin:
            os.mkdir(name.strip())
            after, later = (os.fstat(root).st_ctime_ns for _ in range(2))
            print(later - after)""")
    server.tell("first\n")
    assert server.read_line() == "0\n", server.errors
    centre.plain("mkdir theirs")
    server.tell("second\n")
    assert server.finish().output == "1\n"


def test_many_threads_turn_handles_back_into_folders_at_once(lab, centre, gateway):
    """As when clients send all their requests again after a restart, while others walk the same folders by name."""
    centre.plain(f"mkdir -p top/{{1..4}}/{{1..3}}/end; chmod 700 top; setfacl -m u:{ALICE}:rx top")
    ahead(f"snapshot create {lab.folder} / monday")
    paths = [f"{start}top/{one}/{two}" for start in ("", ".snapshot/monday/") for one in "1234" for two in "123"]
    handles = serve(gateway, f"print(*map(handle_of, {paths}))")
    gateway.daemon("stop")
    gateway.daemon("start")
    assert serve(gateway, f"""
        from concurrent.futures import ThreadPoolExecutor
        def names_in(way): return outcome(lambda: os.listdir(way if "/" in way else path_of(way, ALICE)))
        with ThreadPoolExecutor(8, initializer=become, initargs=[ALICE]) as pool:
            print(*pool.map(names_in, [way for ways in zip({handles}, {paths}) for way in ways * 2]))
        """) == ["['end']"] * 4 * len(paths)


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_user_whose_lock_ended_with_the_daemon_is_fenced_until_the_file_is_closed(centre, gateway, end):
    centre.plain("umask 0; echo text | tee held released")
    server = start_serving(gateway, """
        held, released = open("held", "r+"), open("released", "r+")
        print(lock(held), lock(released, fcntl.LOCK_EX, 1), fcntl.lockf(released, fcntl.LOCK_UN, 1)), input()""")
    assert server.read_line() == "locked locked None\n", server.errors
    gateway.daemon(end), gateway.daemon("start")
    assert serve(gateway, """
        reopened = os.open("held", os.O_RDWR)
        print(outcome(lambda: open("held").read()), outcome(lambda: open("held", "w")), outcome(lambda: os.write(reopened, b"x")))
        print(lock(reopened), open("released").read())
        become(BOB), print(open("held").read())""") == ["EIO"] * 4 + ["text"] * 2
    eventually(lambda: serve(gateway, 'print(outcome(lambda: open("held").read()))') == ["text"])


def test_a_handle_of_another_share_is_stale(centre, gateway):
    number = centre.plain("echo ours >file; stat -c %i file").output
    handle, = serve(gateway, 'print(handle_of("file"))')
    with Lab() as other:
        assert other.client("centre", user="0:0").plain("echo theirs >file; stat -c %i file").output == number
        successor = other.shared_host("gateway", policy="host;local-users;gateway")
        assert serve(successor, f'print(outcome(lambda: open(path_of("{handle}", ALICE)).read()))') == ["ESTALE"]
