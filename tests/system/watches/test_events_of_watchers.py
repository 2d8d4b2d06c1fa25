"""What an inotify watch on the share hears, and what it does to others."""
import subprocess
import time

import pytest
from harness import PYTHON, eventually, local
from harness.controls import trigger
from harness.rigs.callers import python
from harness.rigs.file import script_file
from harness.rigs.mount import Watch, while_away, within
from harness.rigs.program import program

CHANGES = {
    "replaced file": ("rtl/top.v", "sed -i s/1/2/ rtl/top.v"),
    "removed file": ("rtl/top.v", "rm rtl/top.v"),
    "removed folder": ("rtl", "rm -r rtl"),
}

HOT_FOLDER = """import ctypes, os, shutil, sys
libc, IN_CLOSE_WRITE = ctypes.CDLL(None), 8
events = libc.inotify_init()
libc.inotify_add_watch(events, b"inbox", IN_CLOSE_WRITE), print("ready", flush=True)
name = os.read(events, 4096)[16:].split(b"\\0")[0].decode()
shutil.move(f"inbox/{name}", sys.argv[1])
"""


@pytest.mark.parametrize("writer", ["job", "colleague", "control"])
def test_a_watcher_hears_that_a_file_is_closed_only_when_it_is(lab, writer):
    """A hot folder, as with `inotifywait -e close_write` or incron, moves each file away once its writer has closed it. It
    gets all of what a job or a colleague moves there."""
    office = lab.client("office", "80ms", mbit=100)
    source, taken = lab.scratch / "big", lab.scratch / "taken"
    office.plain("mkdir inbox"), local(f"head -c 30000000 /dev/urandom >{source}")
    colleague = lab.client("branch", "80ms", mbit=20)
    watcher = office.start_plain(f"exec {PYTHON} {script_file(lab, HOT_FOLDER)} {taken}")
    assert watcher.read_line() == "ready\n"
    time.sleep(1)
    move = f"mv {source} inbox/"
    (
        colleague.plain(move, status=None)
        if writer == "colleague"
        else office.run(move, *["--wait"] * (writer == "control"), status=None)
    )
    watcher.finish(None, timeout=60)
    assert 30_000_000 in [copy.stat().st_size for copy in (source, taken, office.mount / "inbox/big") if copy.exists()]


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("folders", [pytest.param(101_000, id="many"), pytest.param(20_000, id="control")])
def test_a_watch_still_hears_after_its_client_has_walked_a_large_tree(lab, folders):
    """P195: an inotify watch on the share hears of what colleagues and jobs have saved.

    Once a client has listed 100,000 folders since it connected, as one `find` or a few weeks of builds do, all its watches go
    deaf for good, without IN_Q_OVERFLOW. What they have missed is never told, even if somebody lists the watched folder again.

    At kMaxWatches the server forgets all of the connection's folders (ConnectionHandler::watch), and the client does likewise
    (Replica::note_watched). Nobody tells Watchers, which calls Client::follow() only when a watch is new or after a gap."""
    colleague = lab.client("colleague")
    colleague.run("mkdir src big; echo a >src/a; " + program(lab, f"""
        import os
        for i in range({folders} // 100):
            os.mkdir(f"big/{{i}}")
            for k in range(100):
                os.mkdir(f"big/{{i}}/{{k}}")
                os.mknod(f"big/{{i}}/{{k}}/file")
        """))
    me = lab.client("me", rtt="5ms")
    heard = lab.scratch / "heard"
    heard.touch()
    watcher = me.start_plain("exec " + program(lab, f"""
        import ctypes, os, struct
        libc = ctypes.CDLL(None)
        watch = libc.inotify_init()
        assert libc.inotify_add_watch(watch, b"src", 0xfce) > 0
        print("ready")
        while events := os.read(watch, 65536):
            while events:
                _, mask, _, length = struct.unpack_from("iIII", events)
                with open("{heard}", "ab") as log:
                    log.write(b"overflow\\n" if mask & 0x4000 else events[16:16 + length].rstrip(b"\\0") + b"\\n")
                events = events[16 + length:]
        """, "watcher.py"))
    watcher.read_line()
    colleague.plain("echo 1 >src/before")
    eventually(lambda: "before" in heard.read_text(), 10)

    me.run("find big -name nothing")
    time.sleep(2)
    colleague.plain("echo 2 >src/after")
    eventually(lambda: {"after", "overflow"} & set(heard.read_text().split()), 20)


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("is_watched", [pytest.param(True, id="watched"), pytest.param(False, id="control")])
def test_a_watch_on_its_folder_does_not_crash_a_running_program_that_a_colleague_overwrites(lab, is_watched):
    """mount.md: mappings show a colleague's change unasked, "but for the code of running programs". idle_readers.cc: "A
    simulator that has run for days must not crash because a colleague's `cp` overwrote it". If an IDE watches the folder, it
    dies of SIGBUS at once.

    The echo of the change looks the file up. The answer has the new size and time, so the kernel drops the program's pages."""
    office, centre = lab.client("office", rtt="2ms"), lab.client("centre")
    centre.plain("mkdir bin; cp /bin/bash bin/sim")
    if is_watched:
        Watch(office, "bin")
    program = office.start_plain(
        "exec bin/sim -c 'for i in {1..50}; do read -t 0.1 || true; [ $i != 5 ] || echo; done'", stdin=subprocess.PIPE
    )
    program.read_line()
    centre.plain("cp /bin/ls bin/sim")
    time.sleep(6)
    assert program.finish(None).status == 0


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("is_watched", [pytest.param(True, id="watched"), pytest.param(False, id="control")])
def test_getcwd_works_in_a_colleagues_new_folder_whose_parent_is_watched(lab, is_watched):
    """P53, P196, and mount.md: getcwd shows "a folder's place as of the `chdir` that named it, or later".

    A program waits for a colleague's new folder, enters it and calls getcwd. If some other program watches the parent, that
    gives ENOENT, as for a removed folder, though nobody removes or moves anything.

    The echo of IN_CREATE tells the kernel that the name is absent, which unhashes the real folder's entry. Echoes::new_name
    looks for processes that work there first, but nothing keeps a chdir from coming between that look and the echo, as
    note_opening does for files."""
    office, centre = lab.client("office", rtt="2ms"), lab.client("centre")
    centre.plain("mkdir runs")
    if is_watched:
        Watch(office, "runs")
    job = office.start_plain(python(lab, """
        top, failed = os.getcwd(), set()
        print()
        for run in range(100):
            while True:
                try: os.chdir(f"{top}/runs/{run}"); break
                except FileNotFoundError: pass
            end = time.monotonic() + 0.03
            while time.monotonic() < end:
                try: os.getcwd()
                except FileNotFoundError: failed.add(run)
        print(len(failed))"""))
    job.read_line()
    centre.plain("for run in {0..99}; do mkdir runs/$run; sleep 0.05; done")
    assert job.finish().output == "0\n"


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("copy", [pytest.param("cp -al", id="hard links"), pytest.param("cp -a", id="control")])
def test_a_watch_hears_a_write_to_a_file_that_has_another_name(lab, copy):
    """P195: a watch hears of what colleagues have saved.

    Once this client has seen a second name of a file, as in a `cp -al` copy, a colleague's write to it through the first name
    is never heard by the watch on that folder. (A watch on the other folder hears it twice.)

    saved_changes() files each change of an inode under Index::home_of(), which is the one folder in which it was seen last."""
    office, centre = lab.client("office", rtt="10ms"), lab.client("centre")
    centre.plain(f"mkdir rtl; echo 1 >rtl/top.v; {copy} rtl release")
    watch = Watch(office, "rtl")
    office.plain("ls -l rtl; ls -l release")
    centre.plain("echo 2 >>rtl/top.v; sleep 1; touch rtl/last")
    eventually(lambda: "CREATE last" in watch.heard())
    assert within(5, lambda: "MODIFY top.v" in watch.heard()), watch.heard()


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("case", [*CHANGES, "control"])
def test_a_watch_hears_that_its_file_went_while_the_servers_were_away(lab, case):
    """P195: a watch hears of what colleagues have saved, "after an outage too"; mount.md: "After an outage it hears what
    differs".

    A colleague saves a watched file by rename, or removes it, or removes a watched folder with all its files, while this client
    is reconnecting. The watch hears nothing at all, then or later, so its program never watches the new file. In the control
    there is no outage, and it hears IN_DELETE_SELF.

    Watchers::catch_up passes over an inode that it cannot fetch, and Watchers::compare has no case for one without links."""
    office, centre = lab.client("office", rtt="10ms"), lab.client("centre")
    centre.plain("mkdir rtl; echo 1 >rtl/top.v")
    path, script = CHANGES.get(case, CHANGES["replaced file"])
    watch = Watch(office, path)
    centre.plain(script) if case == "control" else while_away(lab, office, script, centre)
    assert within(15, lambda: "DELETE_SELF" in watch.heard()), watch.heard()


UNHEARD = {
    "a folder's time": ("touch -d 2001-01-01 rtl/folder", "ATTRIB,ISDIR folder"),
    "a symlink's time": ("touch -h rtl/link", "ATTRIB link"),
    "a FIFO's mode": ("chmod 600 rtl/fifo", "ATTRIB fifo"),
    "an open file's new name": ("mv rtl/log rtl/old", "old"),
    "control": ("chmod 700 rtl/folder", "ATTRIB,ISDIR folder"),
}


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("case", UNHEARD)
def test_a_watch_hears_each_change_in_the_table_of_watchers(lab, case):
    """P195, and the table in mount.md. These changes by a colleague are never heard, or in the last case only as IN_ATTRIB.

    saved_changes() leaves out a folder whose access_version is the same. The echo of IN_ATTRIB removes a `user.` xattr, which
    the kernel refuses for a symlink or a FIFO. Echoes::new_name gives EBUSY for an open file, and is given up after five
    seconds."""
    office, centre = lab.client("office", rtt="10ms"), lab.client("centre")
    centre.plain("mkdir -p rtl/folder; cd rtl; ln -s nowhere link; mkfifo fifo; touch log")
    watch = Watch(office, "rtl")
    office.start_plain("exec 3<rtl/log; ls -l rtl >/dev/null; echo; sleep 60").read_line()
    script, event = UNHEARD[case]
    centre.plain(script)
    events = {"CREATE old", "MOVED_TO old"} if event == "old" else {event}
    assert within(10, lambda: events & set(watch.heard())), watch.heard()


@trigger("on the mount", "in a job")
def test_a_watch_on_a_read_only_mount_hears_or_is_refused(lab, case):
    """P195, which excepts only shared hosts. The daemon mimes each change on its own mount, which `ro` forbids, and a job is
    not refused its watch as it is on a shared host."""
    farm, office = lab.client("farm"), lab.client("office", settings=["read_only = true"] * (case != "control"))
    farm.plain("mkdir rtl")
    watcher = (office.start if case == "in a job" else office.start_plain)("exec inotifywait -t 10 -e create rtl 2>&1")
    if "Watches established" in watcher.read_line() + watcher.read_line():
        farm.plain("touch rtl/new")
        assert "CREATE new" in watcher.finish(None).output


@pytest.mark.parametrize("writer", ["job", "colleague", "colleague's job"])
def test_new_content_is_heard_at_once_and_its_close_only_when_the_last_writer_closes(lab, writer):
    """The writer goes on running, and the watcher's machine has the file open."""
    office = lab.client("office")
    office.plain("mkdir inbox; touch inbox/file")
    watcher = office.start_plain("exec timeout 100 inotifywait -m -e modify,close_write --format '%e %f' inbox 2>&1 <inbox/file")

    def heard_before(event):
        return list(iter(lambda: watcher.read_line().strip() or pytest.fail(f"no {event}"), event))
    heard_before("Watches established.")
    client = office if writer == "job" else lab.client("branch")
    job = (client.start if "job" in writer else client.start_plain)(
        "exec 3>>inbox/file; echo one >>inbox/file; echo >inbox/other; read; echo two >&3; exec 3>&-; read",
        stdin=subprocess.PIPE)
    early = heard_before("CLOSE_WRITE,CLOSE other")
    assert "MODIFY file" in early and "CLOSE_WRITE,CLOSE file" not in early
    job.tell(), heard_before("CLOSE_WRITE,CLOSE file")
    assert office.plain("cat inbox/file").output == "one\ntwo\n"
