"""While group 2 is down, work on the mount that touches only a volume of group 1 goes on."""
import contextlib
import subprocess
from pathlib import Path

import pytest
from harness import BIN, PYTHON, eventually
from harness.rigs.callers import ends, python

pytestmark = pytest.mark.lab(servers=2, groups=2, leases=True)

DATABASE = "sqlite3 home/db 'pragma journal_mode=wal; create table t(a)'"
# Each prints a line, and after a line of input does something to the volume that is down by then.
READER = "exec 3<tools/old/file; echo; read; read"
WRITER = f"""exec {PYTHON} -c 'import os
file = os.open("tools/old/file", os.O_WRONLY); print(flush=True); input()
while True: os.write(file, bytes(1 << 20)); print(flush=True)'"""
MOVER = f"""exec {PYTHON} -c 'import os; print(flush=True); input(); os.rename("tools/old/file", "tools/new/file")'"""


@contextlib.contextmanager
def outage_beside(lab, script):
    lab.volume("create", "tools", group=2)
    client = lab.client("office", rtt="10ms")
    client.plain("mkdir -p home/a home/b tools/old tools/new; echo text | tee tools/old/file home/a/x")
    neighbour = client.start_plain(script, stdin=subprocess.PIPE)
    neighbour.read_line()
    lab.server(2, "kill")
    neighbour.tell()
    try:
        yield client, neighbour
    finally:
        neighbour.process.kill()
        lab.server(2, "start")


def test_a_database_works_while_somebody_has_a_file_of_that_group_open(lab):
    with outage_beside(lab, READER) as (client, _):
        client.plain(DATABASE, timeout=30)


def test_a_write_is_saved_while_writes_to_that_group_fill_the_budget(lab):
    with outage_beside(lab, WRITER) as (client, neighbour):
        for _ in range(63):  # MiB; the next may have to wait
            neighbour.read_line()
        client.plain("echo text >home/note", timeout=30)


def test_a_database_works_while_writes_to_that_group_are_unsaved(lab):
    with outage_beside(lab, WRITER) as (client, neighbour):
        neighbour.read_line()
        client.plain(DATABASE, timeout=15)


def test_a_file_moves_between_folders_while_a_move_waits_for_that_group(lab):
    with outage_beside(lab, MOVER) as (client, _):
        eventually(lambda: subprocess.run([BIN / "ahead", "status", client.mount], capture_output=True).returncode == 1)
        client.plain("mv home/a/x home/b/x", timeout=15)


def is_cut_off(client):
    return subprocess.run([BIN / "ahead", "status", client.mount], capture_output=True).returncode == 1


def test_a_move_that_has_given_way_to_another_fails_and_is_never_made(lab):
    with outage_beside(lab, MOVER) as (client, neighbour):
        eventually(lambda: is_cut_off(client))
        client.plain("mv home/a/x home/b/x")
        assert "Input/output error" in neighbour.finish(1).errors
    assert client.plain("ls tools/*/*; touch tools/new/later; ls tools/*/file").output == "tools/old/file\n" * 2


def test_a_move_that_begins_in_a_known_outage_waits_for_it_without_holding_up_others(lab):
    with outage_beside(lab, "echo; read; ls tools/new/name") as (client, _):
        eventually(lambda: is_cut_off(client))
        mover = client.start_plain(MOVER, stdin=subprocess.PIPE)
        mover.read_line(), mover.tell()
        eventually(lambda: Path(f"/proc/{mover.process.pid}/syscall").read_text().startswith("82 "))  # rename
        client.plain("mv home/a/x home/b/x")
    mover.finish()
    assert client.plain("ls tools/*/*").output == "tools/new/file\n"


def test_the_release_of_a_lock_on_an_index_waits_for_its_holders_own_data_in_that_group(lab):
    holder = python(lab, """
        data, index = os.open("tools/old/file", os.O_WRONLY), os.open("home/a/x", os.O_RDWR)
        pages = mmap.mmap(index, 0)
        fcntl.lockf(index, fcntl.LOCK_EX, 1, 1)
        print(); input()
        os.write(data, b"data"), print()
        pages[0] = 1
        fcntl.lockf(index, fcntl.LOCK_UN, 1, 1)
        open("home/released", "w")""")
    with outage_beside(lab, holder) as (client, program):
        program.read_line()
        eventually(lambda: "no answer" in lab.logs()["office"])
        assert not ends(program, 2)
        # The kernel may write the store back at any time, so it is the lock that must keep colleagues from it.
        assert lab.client("centre").plain(python(lab, """
            try: fcntl.lockf(os.open("home/a/x", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 1)
            except BlockingIOError: print("locked", *sorted(os.listdir("home")))""")).output == "locked a b\n"


def await_rename(job):
    eventually(lambda: Path(f"/proc/{job.process.pid}/syscall").read_text().startswith(("82 ", "264 ")))


def test_a_move_gives_way_to_one_that_has_looked_up_no_name(lab):
    with outage_beside(lab, MOVER) as (client, neighbour):
        await_rename(neighbour), eventually(lambda: is_cut_off(client))
        client.plain(python(lab, """
            os.rename("x", "x", src_dir_fd=os.open("home/a", os.O_PATH), dst_dir_fd=os.open("home/b", os.O_PATH))"""), timeout=60)


def test_moves_that_all_wait_for_that_group_are_all_made(lab):
    """The second waits in the kernel for the first, but would gain nothing by its failure."""
    both = python(lab, """
        os.chdir("tools"); open("old/other", "w").close(); old, new = (os.open(name, os.O_PATH) for name in ("old", "new"))
        print(); input()
        failures = []
        def move(name):
            try: os.rename(name, name, src_dir_fd=old, dst_dir_fd=new)
            except OSError as error: failures.append(error)
        threads = [threading.Thread(target=move, args=[name]) for name in ("file", "other")]
        [thread.start() for thread in threads], [thread.join() for thread in threads], print(failures)""")
    with outage_beside(lab, both) as (client, neighbour):
        eventually(lambda: is_cut_off(client))
        assert not ends(neighbour, 10)  # longer than a move waits before it gives way
        lab.server(2, "start")
        assert neighbour.finish().output == "[]\n"
    assert client.plain("ls tools/new").output == "file\nother\n"
