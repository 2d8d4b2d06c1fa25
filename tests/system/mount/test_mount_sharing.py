"""What one client has closed, another sees at once. The reader's link is slow, so that its cache
is still stale when it looks."""
import contextlib
import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BIN, PROGRAMS, PYTHON, eventually

pytestmark = pytest.mark.lab(leases=True)  # as by default: a lease is what could make the mount stale

SLOW = "200ms"


def outcome(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


@pytest.fixture
def clients(lab):
    return lab.client("near"), lab.client("far")


def read(path):
    with open(path) as file:
        return file.read()


def create(path):
    open(path, "w").close()


def open_path(path):
    os.close(os.open(path, os.O_PATH))


CHANGES = {
    "content with the same size and time": ("cp -p a/b/f old; printf new > a/b/f; touch -r old a/b/f", read, "a/b/f", "new"),
    "a new name": ("printf new > a/b/g", read, "a/b/g", "new"),
    "a removed name": ("rm a/b/f", read, "a/b/f", "ENOENT"),
    "a size": ("printf more >> a/b/f", os.path.getsize, "a/b/f", 7),
    "a listing": ("rm a/b/f", os.listdir, "a/b", []),
    "a replaced ancestor": ("mkdir -p n/b; printf new > n/b/f; mv a o; mv n a", read, "a/b/f", "new"),
    "an ancestor that became a symlink": ("mv a o; ln -s o a", read, "a/b/f", "old"),
    "a path that is only opened": ("mv a o", open_path, "a/b", "ENOENT"),
    "a lock folder that is free again": ("rmdir a/lock", os.mkdir, "a/lock", None),
    "a lock folder that is taken": ("mkdir a/taken", os.mkdir, "a/taken", "EEXIST"),
    "creating in a moved folder": ("mv a o", create, "a/b/g", "ENOENT"),
    "creating what now exists": ("touch a/b/g", create, "a/b/g", None),
    "making a folder that has moved away": ("mv a o; mkdir a", os.mkdir, "a/lock", None),
    "renaming out of a moved folder": ("mv a o; mkdir n", lambda f: os.rename(f, f.parents[2] / "n/f"), "a/b/f", "ENOENT"),
    "renaming within a moved folder": ("mv a o", lambda f: os.rename(f, f.parents[2] / "o/b/g"), "a/b/f", "ENOENT"),
    "linking from a moved folder": ("mv a o; mkdir n", lambda f: os.link(f, f.parents[2] / "n/f"), "a/b/f", "ENOENT"),
    "removing from a moved folder": ("mv a o", os.unlink, "a/b/f", "ENOENT"),
}


def test_no_answer_is_stale(lab, clients):
    near, far = clients
    for number in range(len(CHANGES)):
        near.plain(f"mkdir -p {number}/a/{{b,lock}}; printf old > {number}/a/b/f")
    far.plain("ls -lR; cat */a/b/f")
    far.link("--rtt", SLOW)
    for number, (what, (change, function, path, expected)) in enumerate(CHANGES.items()):
        near.plain(change, cwd=str(number))
        assert outcome(function, far.mount / str(number) / path) == expected, what


def test_a_busy_reader_that_seldom_asks_is_never_stale(clients):
    """One that is beside the servers answers from its cache while the sequencer holds writers back.
    If it hears nothing more, it must stop doing so in time."""
    near, far = clients
    near.plain("mkdir -p d{0..7}/sub; touch d{0..7}/sub/{f,gone}")
    far.plain("ls -lR; sleep 1")
    changes = [(lambda sub: os.truncate(sub / "f", 5), lambda sub: os.path.getsize(sub / "f") == 5),
               (lambda sub: create(sub / "g"), lambda sub: os.path.exists(sub / "g")),
               (lambda sub: os.unlink(sub / "gone"), lambda sub: not os.path.exists(sub / "gone")),
               (lambda sub: os.rename(sub, sub / "../moved"), lambda sub: not os.path.exists(sub / "f"))]
    for number, (change, shows) in enumerate(changes * 2):
        sub = f"d{number}/sub"
        for _ in range(500):
            assert not shows(far.mount / sub)
        if number >= len(changes):
            far.link("--cut-down")
        change(near.mount / sub)
        with ThreadPoolExecutor() as pool:
            pool.submit(far.link, "--heal")
            assert shows(far.mount / sub), number


def test_a_file_that_keeps_changing_starves_nobody(clients):
    near, far = clients
    near.plain("echo 0 > hot")
    far.link("--rtt", SLOW)
    near.start_plain("for ((i = 1; i < 20000; i++)); do echo $i > new; mv new hot; sleep 0.005; done")
    seen = 0
    for _ in range(4):
        eventually(lambda: int(read(near.mount / "hot")) > seen)
        saved, seen = (int(read(client.mount / "hot")) for client in clients)
        assert seen >= saved


def test_racing_clients_get_only_the_errors_of_a_local_disk(clients):
    program = PROGRAMS / "racing_calls.py"
    jobs = [client.start_plain(f"/usr/bin/python3 {program} {client.name}{n} 1500") for client in clients for n in range(3)]
    assert [job.finish().output for job in jobs] == [""] * len(jobs)


def test_open_things_outlive_their_names(clients):
    near, far = clients
    near.plain("mkdir -p a/b; echo kept > a/b/f; echo here > a/b/g")
    folder, file = os.open(far.mount / "a/b", os.O_RDONLY), os.open(far.mount / "a/b/f", os.O_RDWR)
    near.plain("mv a moved; rm moved/b/f")
    assert not (far.mount / "a").exists()
    assert os.stat("g", dir_fd=folder).st_size == 5
    os.mkdir("made", dir_fd=folder)
    assert sorted(os.listdir(folder)) == sorted(os.listdir(near.mount / "moved/b")) == ["g", "made"]
    os.pwrite(file, b"K", 0)
    os.fsync(file)
    assert (os.pread(file, 9, 0), os.fstat(file).st_nlink) == (b"Kept\n", 0)
    os.close(file)
    os.close(folder)


@pytest.mark.parametrize("mover", ["colleague", "job"])
def test_getcwd_follows_a_folder_that_is_moved(clients, mover):
    near, far = clients
    near.plain("mkdir -p a/b/c new")
    sitter = far.start_plain("echo; read; /bin/pwd", cwd="a/b/c", stdin=subprocess.PIPE)
    sitter.read_line()
    (far.run if mover == "job" else near.plain)("mv a/b new/d")
    eventually(lambda: os.readlink(f"/proc/{sitter.process.pid}/cwd") == str(far.mount / "new/d/c"))
    sitter.tell()
    assert sitter.finish().output == f"{far.mount}/new/d/c\n"


def test_getcwd_follows_a_move_whose_news_was_lost(lab, clients):
    near, far = clients
    near.plain("mkdir -p a/b/c new")
    sitter = far.start_plain("echo; read", cwd="a/b/c", stdin=subprocess.PIPE)
    sitter.read_line()
    far.link("--cut")
    lab.server(1, "kill")
    lab.server(1, "start")
    near.plain("mv a/b new/d")
    far.link("--heal")
    eventually(lambda: os.readlink(f"/proc/{sitter.process.pid}/cwd") == str(far.mount / "new/d/c"))


def test_a_moved_folder_can_be_used_while_its_old_parent_is_busy(clients):
    near, far = clients
    near.plain("mkdir -p old/here/down new; echo kept > old/here/down/f")
    far.plain("ls -lR")
    far.link("--rtt", "50ms")
    for busy in [far.start_plain(f"while mkdir old/{n}; do echo; rmdir old/{n}; done") for n in range(3)]:
        busy.read_line()
    near.plain("mv old/here new")
    assert far.plain("cat new/here/down/f; mkdir new/here/made; ls new/here").output == "kept\ndown\nmade\n"


CLIMBS = {
    "a file": lambda at: os.stat("../f", dir_fd=at).st_size == 3,
    "a name that only the new parent has": lambda at: os.access("../g", os.F_OK, dir_fd=at),
    "the parent itself": lambda at: os.stat("..", dir_fd=at).st_mode & 0o777 == 0o700,
    "after going down": lambda at: os.stat("down/../../f", dir_fd=at).st_size == 3,
    "a symlink": lambda at: os.stat("link", dir_fd=at).st_size == 3,
    # The kernel holds the old parent's lock, and so cannot move the folder before it tries again.
    "a change": lambda at: eventually(lambda: outcome(lambda: os.unlink("../f", dir_fd=at)) != "ESTALE"),
}


def test_dot_dot_is_never_stale(clients):
    near, far = clients
    near.plain(f"""for n in $(seq 0 {len(CLIMBS) - 1}); do
        mkdir -p $n/old/here/down; mkdir -m 700 $n/new; ln -s ../f $n/old/here/link
        touch $n/old/f $n/new/g; printf new > $n/new/f; done""")
    folders = [os.open(far.mount / f"{number}/old/here", os.O_RDONLY) for number in range(len(CLIMBS))]
    far.plain("ls -lR")
    far.link("--rtt", SLOW)
    for number, (what, right) in enumerate(CLIMBS.items()):
        os.rename(near.mount / f"{number}/old/here", near.mount / f"{number}/new/here")
        assert right(folders[number]), what
        assert (near.mount / f"{number}/old/f").exists(), what
        os.close(folders[number])


def test_appends_from_two_clients_lose_nothing(clients):
    jobs = [client.start_plain(f"for i in $(seq 300); do printf '%s %03000d\n' {client.name} $i; done >> log")
            for client in clients]
    for job in jobs:
        job.finish()
    lines = [line.split() for line in read(clients[0].mount / "log").splitlines()]
    for client in clients:
        assert [int(number) for name, number in lines if name == client.name] == list(range(1, 301))


def append_and_tell(file, record):
    os.write(file, record)
    return os.lseek(file, 0, os.SEEK_CUR)


@pytest.mark.parametrize("way", ["open", "open by descriptor", "lock"])
def test_an_append_ends_after_all_that_was_closed_before_its_open_or_lock(clients, way):
    near, far = clients
    early = os.open(far.mount / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    far.link("--rtt", SLOW)
    near.plain("printf theirs >> log")
    if way == "lock":
        fcntl.flock(early, fcntl.LOCK_EX)
        file = os.dup(early)
    else:
        file = os.open(far.mount / "log" if way == "open" else f"/proc/self/fd/{early}", os.O_WRONLY | os.O_APPEND)
    assert append_and_tell(file, b"ours") == len("theirsours")
    os.close(file)
    os.close(early)


def lock_open_file(file, _):
    fcntl.fcntl(file, fcntl.F_OFD_SETLKW, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0))


@pytest.mark.parametrize("lock", [fcntl.flock, lock_open_file])
def test_appends_under_a_lock_know_where_they_ended(clients, lock):
    """Each lock is released by closing, and the next open file may have the same address in the kernel."""
    def append(path, writer):
        ends = {}
        for number in range(100):
            file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
            lock(file, fcntl.LOCK_EX)
            ends[f"{writer} {number}\n"] = append_and_tell(file, f"{writer} {number}\n".encode())
            os.close(file)
        return ends
    with ThreadPoolExecutor(6) as pool:
        reports = list(pool.map(append, [client.mount / "log" for client in clients] * 3, range(6)))
    text = read(clients[0].mount / "log")
    assert [record for ends in reports for record, end in ends.items() if not text[:end].endswith(record)] == []


def test_a_reader_that_stays_open_sees_new_lines(clients):
    near, far = clients
    with open(near.mount / "log", "ab", buffering=0) as writer, open(far.mount / "log") as reader:
        writer.write(b"news")
        assert eventually(reader.read) == "news"


@pytest.mark.parametrize("mode", ["ab", "a+b"])
def test_an_append_that_ends_with_a_page_leaves_without_a_close(clients, mode):
    near, far = clients
    with open(near.mount / "log", mode, buffering=0) as writer:
        writer.write(b"x" * 4096)
        eventually(lambda: os.path.getsize(far.mount / "log") == 4096)


def test_a_refused_write_is_reported_by_close(lab):
    owner, other = lab.client("owner"), lab.client("other", user="4242:4242")
    owner.plain("touch f; chmod 666 f")
    fd = os.open(other.mount / "f", os.O_WRONLY)
    owner.plain("chmod 644 f")
    other.link("--cut")  # or the refusal may come back in time for the write itself to report it
    os.write(fd, b"refused")
    other.link("--heal")
    assert outcome(os.close, os.dup(fd)) == outcome(os.close, fd) == "EACCES"
    assert read(other.mount / "f") == ""


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_a_lock_guards_a_shared_mapping(clients, lock):
    clients[0].plain("head -c 1 /dev/zero > count")
    files = [open(client.mount / "count", "r+b") for client in clients]
    mappings = [mmap.mmap(file.fileno(), 0) for file in files]
    for turn in range(6):
        mine, theirs, mapping = files[turn % 2], files[1 - turn % 2], mappings[turn % 2]
        lock(mine, fcntl.LOCK_EX)
        assert outcome(lock, theirs, fcntl.LOCK_SH | fcntl.LOCK_NB) == "EAGAIN"
        assert mapping[0] == turn
        mapping[0] += 1
        mapping.flush()
        lock(mine, fcntl.LOCK_UN)


def test_range_locks(clients):
    near, far = (os.open(client.mount / "f", os.O_CREAT | os.O_RDWR) for client in clients)
    fcntl.lockf(near, fcntl.LOCK_EX, 10, 100)
    fcntl.lockf(far, fcntl.LOCK_EX | fcntl.LOCK_NB, 100, 0)
    held = fcntl.fcntl(far, fcntl.F_GETLK, struct.pack("hhqqi", fcntl.F_RDLCK, 0, 0, 0, 0))
    assert struct.unpack("hhqqi", held)[:4] == (fcntl.F_WRLCK, 0, 100, 10)
    os.close(os.dup(near))
    fcntl.lockf(far, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(near)
    os.close(far)


def test_waiting_for_a_lock(clients):
    near, far = clients
    near.plain("echo 0 > count")
    add = "for i in $(seq 15); do flock lock sh -c 'expr 1 + $(cat count) > new; mv new count'; done"
    for job in [client.start_plain(add) for client in (near, far, far)]:
        job.finish()
    assert read(near.mount / "count") == "45\n"
    with open(near.mount / "lock") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        far.plain("flock --timeout 0.2 lock true", status=1)


def test_sqlite_from_two_clients(clients):
    script = """/usr/bin/python3 -c "
import sqlite3
database = sqlite3.connect('db', timeout=200, isolation_level=None)
database.execute('create table if not exists t (n)')
for _ in range(20):
    database.execute('insert into t select count(*) from t')
print(*database.execute('select count(distinct n) from t').fetchone())" """
    assert max(int(job.finish().output) for job in [client.start_plain(script) for client in clients]) == 40


@pytest.mark.lab(settings=['lock_lease = "3s"'])
def test_a_holder_that_was_cut_off_is_fenced(clients):
    near, far = clients
    holder = far.start_plain("""/usr/bin/python3 -Iuc "
import fcntl, os
fd = os.open('f', os.O_CREAT | os.O_RDWR)
fcntl.flock(fd, fcntl.LOCK_EX)
input('locked\\n')
print(os.write(fd, b'from the old holder'))
for call, *arguments in (os.fsync,), (os.write, b'x'), (os.pread, 1, 0), (os.ftruncate, 0):
    try:
        call(fd, *arguments)
    except OSError as error:
        print(error.errno)" """, stdin=subprocess.PIPE)
    holder.read_line()
    far.link("--cut")
    holder.tell()
    holder.read_line()
    near.plain("flock f sh -c 'printf new > f'")
    far.link("--heal")
    assert holder.finish().output == f"{errno.EIO}\n" * 4
    assert eventually(lambda: outcome(read, far.mount / "f") == "new")
    assert read(near.mount / "f") == "new"


@pytest.mark.lab(settings=['lock_lease = "3s"'])
def test_a_holder_that_was_cut_off_changes_no_other_file_either(clients):
    near, far = clients
    holder = far.start_plain(f"""exec 3>>data 4>lock; flock 4; echo; read
        for change in 'cat <<<late >&3' 'mkdir late' 'rm data' 'setsid tee data 4>&-' '{BIN}/ahead run rm data'; do
            eval "$change" </dev/null && echo $change
        done
        exec 4>&-; echo unlocked >> log""", stdin=subprocess.PIPE)
    holder.read_line()
    bystander = far.start_plain("exec 3>>log; echo; read; echo bystander >&3; mkdir made", stdin=subprocess.PIPE)
    bystander.read_line()
    far.link("--cut")
    near.plain("flock lock sh -c 'echo next >> data'")
    bystander.tell()
    far.link("--heal")
    bystander.finish()
    holder.tell()
    assert holder.finish().output == ""
    assert near.plain("ls; cat data log").output.split() == "data lock log made next bystander unlocked".split()


@pytest.mark.lab(leases=False)  # under a lease, the first reads are rightly answered at once
def test_an_outage_can_be_interrupted_or_sat_out(clients):
    far = clients[1]
    far.plain("echo safe > f")
    waiting = "import signal, sys; signal.signal(signal.SIGUSR1, lambda *_: 0); print(flush=True); sys.stdin.read()"
    doomed, polite, patient = (
        far.start_plain(f"exec /usr/bin/python3 -Ic '{waiting}; print(open(\"f\").read())'", stdin=subprocess.PIPE) for _ in range(3))
    for job in doomed, polite, patient:
        job.read_line()
    far.link("--cut")
    for job, number in (doomed, signal.SIGTERM), (polite, signal.SIGINT), (patient, signal.SIGUSR1):
        job.process.stdin.close()
        job.process.stdin = None
        eventually(lambda: "request_wait" in read(f"/proc/{job.process.pid}/wchan"))
        job.process.send_signal(number)
    doomed.finish(-signal.SIGTERM)
    assert "KeyboardInterrupt" in polite.finish(None).errors
    far.link("--heal")
    assert patient.finish().output == "safe\n\n"


@pytest.mark.lab(settings=['lock_lease = "2s"'])
def test_a_write_that_was_refused_is_not_shown_afterwards(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("echo old >f")
    holder = office.start_plain("exec 3<f; flock 3; cat f; exec 4<>f; echo ready; read; echo new >&4; read", stdin=subprocess.PIPE)
    assert (holder.read_line(), holder.read_line()) == ("old\n", "ready\n")
    office.link("--cut")
    centre.plain("flock f true")
    holder.tell()
    office.link("--heal")
    holder.tell()
    holder.finish(None)
    assert eventually(lambda: office.plain("cat f", status=None).output) == "old\n"


def test_of_two_clients_that_race_to_rename_a_file_one_wins(lab):
    far, near = lab.client("far", rtt="40ms"), lab.client("near")

    def move(client, turn):
        with contextlib.suppress(FileNotFoundError):
            os.rename(client.mount / f"a{turn}", client.mount / f"b{turn}")
            return True
        return False

    os.listdir(far.mount)
    with ThreadPoolExecutor() as pool:
        for turn in range(20):
            for name in "ab":
                (near.mount / f"{name}{turn}").touch()
            time.sleep(0.06)
            os.unlink(near.mount / f"b{turn}")  # so that the far one's first try is stale
            theirs = pool.submit(move, far, turn)
            time.sleep(0.02 + turn * 0.006)
            assert move(near, turn) + theirs.result() == 1


def test_renaming_one_link_onto_another_changes_nothing(lab):
    script = f"""echo 1 >a; ln a b; {PYTHON} -c 'import os; os.rename("a", "b"); os.rename("a", "a")'
        echo 2 >>b; cat a; stat -c %h a b"""
    assert lab.client("client").plain(script).output.split() == ["1", "2", "2", "2"]


def test_opens_at_one_moment_all_see_the_new_content(lab):
    """Only one of them finds the version new. Size and time stay, so the kernel drops no page by itself."""
    near, far, readers, size = lab.client("near"), lab.client("far", rtt="6ms"), 12, 1 << 20
    start = threading.Barrier(readers)

    def last_byte(_):
        start.wait()
        with open(far.mount / "f", "rb", buffering=0) as file:
            return os.pread(file.fileno(), 1, size - 1)

    near.plain(f"head -c {size} /dev/zero >f")
    with ThreadPoolExecutor(readers) as pool, open(near.mount / "f", "r+b", buffering=0) as writer:
        for turn in range(1, 100):
            (far.mount / "f").read_bytes()
            os.pwrite(writer.fileno(), bytes([turn]), size - 1), os.utime(writer.fileno(), (1, 1)), os.fsync(writer.fileno())
            assert set(pool.map(last_byte, range(readers))) == {bytes([turn])}
