"""The mount's promises where the daemon may not look at its callers, or has no privileges."""
import os
import select
import subprocess

import pytest
from harness import PROGRAMS, Job, ahead, eventually, local
from harness.lab import KERNEL
from harness.rigs.callers import python

UNDUMPABLE = "ctypes.CDLL(None).prctl(4, 0)"  # PR_SET_DUMPABLE


@pytest.fixture
def unprivileged(lab):
    """Its daemons cannot look at an undumpable process."""
    lab.launcher = ["setpriv", "--bounding-set=-sys_ptrace"] * (os.geteuid() == 0)
    return lab


def start_unseen_appenders(unprivileged):
    clients = unprivileged.client("near"), unprivileged.client("far")
    writers = []
    for client in clients:
        writers.append(client.start_plain(python(unprivileged, f"""
            {UNDUMPABLE}
            log = os.open("log", os.O_WRONLY | os.O_CREAT)
            print()
            os.pwritev(log, [input().encode()], -1, os.RWF_APPEND)
            os.close(log)"""), stdin=subprocess.PIPE))
        writers[-1].read_line()
    return clients, writers


def test_an_unseen_append_by_pwritev2_overwrites_no_colleagues_append(unprivileged):
    clients, writers = start_unseen_appenders(unprivileged)
    writers[0].tell("near\n"), writers[0].finish()
    writers[1].tell("far!\n")
    # The request is that of a pwrite, so it can only be refused, unless the kernel has heard of the first record.
    errors = writers[1].finish(None).errors
    assert clients[0].plain("cat log").output == ("near" if "Stale file handle" in errors else "nearfar!")


@pytest.mark.skipif(KERNEL < (6, 9), reason="RWF_NOAPPEND came with Linux 6.9")
def test_an_unseen_pwritev2_can_set_o_append_aside_beyond_the_end(unprivileged):
    assert unprivileged.client("client").plain(python(unprivileged, f"""
        {UNDUMPABLE}
        log = os.open("log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
        os.write(log, b"old"), os.pwritev(log, [b"new"], 5, 0x20)  # RWF_NOAPPEND
        os.fsync(log), print(os.fstat(log).st_size)""")).output == "8\n"


def test_an_unseen_pwritev2_that_sets_o_append_aside_is_refused(unprivileged):
    assert unprivileged.client("client").plain(python(unprivileged, f"""
        {UNDUMPABLE}
        log = os.open("log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
        os.write(log, b"old")
        try: os.pwritev(log, [b"new"], 0, 0x20)  # RWF_NOAPPEND
        except OSError as error: print(error.strerror)
        os.write(log, b"more"), print(os.pread(log, 9, 0))""")).output == "Operation not supported\nb'oldmore'\n"


@pytest.mark.parametrize("who", ["near", "far"])
def test_no_unseen_append_is_refused_while_its_log_is_read_and_emptied(unprivileged, who):
    clients = {name: unprivileged.client(name) for name in ("near", "far")}
    clients["near"].plain("echo first >log")
    others = [clients[name].start_plain(f"until test -e done; do {step}; done")
              for name, step in [(who, ": >log; echo x >>log; truncate -s 1 log"), ("near", "cat log >/dev/null")]]
    clients["near"].plain(python(unprivileged, f"""
        {UNDUMPABLE}
        for _ in range(40):
            log = os.open("log", os.O_WRONLY | os.O_APPEND)
            for _ in range(50): os.write(log, b"record" * 50)
            os.close(log)
        open("done", "w")"""))
    [program.finish() for program in others]


@pytest.mark.parametrize("empty", ["os.close(os.open('log', os.O_WRONLY | os.O_TRUNC))", "os.truncate('log', 1)"], ids=["open", "truncate"])
def test_no_unseen_append_is_refused_whose_open_crosses_the_emptying_of_a_log_that_nobody_had_open(unprivileged, empty):
    client = unprivileged.client("client")
    client.plain("echo first >log")
    for program in [client.start_plain(python(unprivileged, f"""
            {UNDUMPABLE}
            import random
            for _ in range(300):
                time.sleep(random.random() / 200)
                {step}""")) for step in [empty, "os.write(log := os.open('log', os.O_WRONLY | os.O_APPEND), b'record'), os.close(log)"] * 2]:
        program.finish()


def test_an_unseen_pwritev2_that_sets_o_append_aside_is_refused_as_the_first_write_too(unprivileged):
    unprivileged.client("colleague").plain("printf old >log")
    assert "Operation not supported" in unprivileged.client("client").plain(python(unprivileged, f"""
        {UNDUMPABLE}
        os.pwritev(os.open("log", os.O_RDWR | os.O_APPEND), [b"new"], 0, 0x20)"""), status=1).errors


@pytest.mark.known_bug("noappend1")
@pytest.mark.skipif(KERNEL < (6, 9), reason="RWF_NOAPPEND came with Linux 6.9")
def test_an_unseen_pwritev2_that_sets_o_append_aside_at_the_old_end_is_not_appended(unprivileged):
    """Its request is that of an append, which must land behind the colleague's bytes."""
    near, far = unprivileged.client("near"), unprivileged.client("far")
    near.plain("printf old >log")
    writer = near.start_plain(python(unprivileged, f"""
        {UNDUMPABLE}
        log = os.open("log", os.O_WRONLY | os.O_APPEND)
        print(); input()
        os.pwritev(log, [b"new"], 3, 0x20), os.close(log)  # RWF_NOAPPEND"""), stdin=subprocess.PIPE)
    writer.read_line(), far.plain("printf far >>log"), writer.tell()
    is_refused = writer.finish(None).status != 0
    assert far.plain("cat log").output == ("oldfar" if is_refused else "oldnew")


def test_unseen_writers_fill_their_own_parts_of_a_file_and_overwrite_what_they_have_seen(unprivileged):
    clients = unprivileged.client("near"), unprivileged.client("far")
    writers = [client.start_plain(python(unprivileged, f"""
        {UNDUMPABLE}
        file = os.open("file", os.O_WRONLY | os.O_CREAT)
        while print() or (line := input()):
            exec(line), os.fsync(file)"""), stdin=subprocess.PIPE) for client in clients]
    [writer.read_line() for writer in writers]
    for who, step in [(1, "[os.pwrite(file, b'b' * 1000, at) for at in range(3000000, 6000000, 1000)]"),
                      (0, "[os.write(file, b'a' * 1000) for _ in range(3000)]"),
                      (0, "os.pwrite(os.open('new', os.O_WRONLY | os.O_CREAT), b'1', 0), os.pwrite(new := os.open('new', os.O_RDWR), b'2', 0), os.fsync(new)"),
                      (0, "fcntl.flock(file, fcntl.LOCK_EX), os.write(file, b'c'), os.pwrite(file, b'd', 0)")]:
        writers[who].tell(step + "\n")
        assert writers[who].read_line() == "\n"
    assert (clients[1].mount / "file").read_bytes() == b"d" + b"a" * 2999999 + b"c" + b"b" * 2999999


def test_an_unseen_writer_is_not_refused_for_what_it_has_added_itself(unprivileged):
    client = unprivileged.client("client")
    client.plain(": >file")
    for look in ["os.fstat(file)", "os.close(os.open('file', os.O_RDWR))"] * 2:
        client.start_plain(python(unprivileged, f"""
            file = os.open("file", os.O_RDONLY)
            while True: {look}"""))
    records = int(client.plain(python(unprivileged, f"""
        {UNDUMPABLE}
        file, end, at = os.open("file", os.O_RDWR), time.time() + 6, 0
        while time.time() < end:
            os.pwrite(file, b"x", at), os.fsync(file), os.pwrite(file, b"y", at)
            at += 1
        os.close(file), print(at)""")).output)
    assert (unprivileged.client("colleague").mount / "file").read_bytes() == b"y" * records


def test_unseen_programs_of_one_machine_can_rewrite_a_file_at_once(unprivileged):
    client = unprivileged.client("client")
    for writer in [client.start_plain(python(unprivileged, f"""
            {UNDUMPABLE}
            end = time.time() + 4
            while time.time() < end:
                with open("file", "w") as file: file.write("hello")""")) for _ in range(3)]:
        writer.finish()


def test_an_unseen_append_from_memory_that_is_not_paged_in_stays_whole(unprivileged):
    clients = unprivileged.client("a", "4ms"), unprivileged.client("b", "4ms")
    writers = [client.start_plain(python(unprivileged, f"""
        {UNDUMPABLE}
        log = os.open("log", os.O_RDWR | os.O_APPEND | os.O_CREAT)
        print(); input()
        for _ in range(6):
            record = memoryview(mmap.mmap(-1, 1 << 20))[100:]
            record[0], record[-1] = b"<>"
            assert os.write(log, record) == len(record)
        os.close(log)"""), stdin=subprocess.PIPE) for client in clients]
    [writer.read_line() for writer in writers], [writer.tell() for writer in writers]
    [writer.finish() for writer in writers]
    log = (clients[0].mount / "log").read_bytes()
    assert [len(part) for part in log.split(b">")] == [(1 << 20) - 101] * 12 + [0]


def test_unseen_appends_of_many_pieces_stay_whole_beside_a_reader_and_are_saved_without_a_close(unprivileged):
    clients = unprivileged.client("a", "4ms"), unprivileged.client("b", "4ms")
    clients[0].plain("touch log")
    clients[0].start_plain("while tail -c 1 log >/dev/null; do :; done")
    writers = [client.start_plain(python(unprivileged, f"""
        {UNDUMPABLE}
        log = os.open("log", os.O_WRONLY | os.O_APPEND)
        print(); input()
        for _ in range(40):
            assert os.writev(log, [b"<"] + [b"..."] * 1000 + [b">"]) == 3002
        print(); input()"""), stdin=subprocess.PIPE) for client in clients]
    [writer.read_line() for writer in writers], [writer.tell() for writer in writers], [writer.read_line() for writer in writers]
    log = unprivileged.client("reader").mount / "log"
    eventually(lambda: log.stat().st_size == 80 * 3002)
    assert [len(part) for part in log.read_bytes().split(b">")] == [3001] * 80 + [0]


@pytest.mark.lab(settings=['lock_lease = "3s"'])
def test_an_unseen_holder_whose_daemon_was_restarted_is_fenced(unprivileged):
    near, far = unprivileged.client("near"), unprivileged.client("far")
    holder = far.start_plain(python(unprivileged, f"""
        {UNDUMPABLE}
        fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        print(); input()
        with open("{far.mount}/data", "w") as data: data.write("fenced")"""), stdin=subprocess.PIPE)
    holder.read_line()
    far.daemon("kill"), far.daemon("start")
    near.plain("flock lock sh -c 'echo next >data'")
    holder.tell(), holder.finish(None)
    assert near.plain("cat data").output == "next\n"


def test_an_unseen_holders_children_are_fenced_and_other_unseen_programs_are_not(unprivileged):
    client = unprivileged.client("client")

    def start(name, before=""):
        program = client.start_plain(python(unprivileged, f"""
            {UNDUMPABLE}
            {before}
            os.chdir("/"), print(); input()
            os.system("mkdir {client.mount}/{name}-child")
            os.mkdir("{client.mount}/{name}")"""), stdin=subprocess.PIPE)
        program.read_line()
        return program

    older = start("older")
    holder = start("holder", 'fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)')
    for _ in range(2):
        client.daemon("kill"), client.daemon("start")
    for program in older, start("newer"), holder:
        program.tell(), program.finish(None)
    assert client.plain("ls").output.split() == ["lock", "newer", "newer-child", "older", "older-child"]


def client_without_privileges(lab, namespaces):
    local(f"cc -shared -fPIC -D{namespaces} -o no_fsopen.so {PROGRAMS}/no_fsopen.c", lab.scratch)
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/no_fsopen.so"]
    client = lab.client("client")
    client.plain("touch marker")
    return client


def test_a_dead_mount_that_cannot_be_replaced_in_one_step_stays_until_its_user_removes_it(lab):
    client = client_without_privileges(lab, "HAS_USER_NAMESPACES=0")
    client.daemon("kill")
    with pytest.raises(AssertionError):
        client.daemon("start")
    assert "run `fusermount3 -uz` on it" in lab.logs()["client"]
    assert "not connected" in local(f"echo text >{client.mount}/file", status=1).errors
    assert not list(client.mount.parent.glob(".mnt*"))
    local(f"fusermount3 -uz {client.mount}"), client.daemon("start")
    assert client.plain("ls").output == "marker\n"


@pytest.mark.parametrize("namespaces", ["ANY_NAMESPACE", "HAS_USER_NAMESPACES=1"])
@pytest.mark.parametrize("path", ["mnt", "mnt/", "symlink"])
def test_the_bare_folder_never_shows_while_a_dead_mount_is_replaced_without_privileges(lab, namespaces, path):
    needs = {"ANY_NAMESPACE": "unshare --mount true || unshare --user --mount true", "HAS_USER_NAMESPACES=1": "unshare --user --mount true"}
    if local(needs[namespaces], status=None).status != 0:
        pytest.skip("this machine allows no such namespace")
    client = client_without_privileges(lab, namespaces)
    (client.folder / "symlink").symlink_to("mnt")
    config = client.folder / "client.toml"
    config.write_text(config.read_text().replace("'mnt'", f"'{path}'"))
    watcher = lab.adopt(Job(python(lab, f"""
        print()
        while not os.path.exists("{lab.scratch}/stop"):
            try: os.stat("{client.mount}/marker")
            except FileNotFoundError: print("missing"); break
            except OSError: pass"""), "/"))
    watcher.read_line()
    for _ in range(5):
        client.daemon("kill"), client.daemon("start")
    (lab.scratch / "stop").touch()
    assert watcher.finish().output == ""
    client.daemon("stop")
    assert os.listdir(client.mount) == []
    assert not list(client.mount.parent.glob(".mnt*"))


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("bits", [32, 64])
def test_a_32_bit_call_is_not_taken_for_the_64_bit_call_of_its_number(lab, bits):
    """Before a `creat`, a cached "absent" is left to be confirmed with the creation."""
    local(f"cc -m{bits} -static -nostdlib -fno-pie -e start -o readlink {PROGRAMS}/readlink32.c", lab.scratch)
    if local("./readlink", lab.scratch, status=None).status != 0:
        pytest.skip("this kernel takes no 32-bit calls")
    near, far = lab.client("near"), lab.client("far")
    reader = far.start_plain(f"exec {lab.scratch}/readlink", stdin=subprocess.PIPE)
    reader.tell()
    assert reader.read_line() == "n\n"
    far.link("--cut"), near.plain("ln -s target link"), reader.tell()
    eventually(lambda: select.select([reader.process.stdout], [], [], 0)[0] or ahead(f"status {far.mount}", status=None).status == 1)
    far.link("--heal")
    assert reader.finish().output == "y\n"
