"""Folders on the mount that are moved, closed or listed again."""
import os
import subprocess
import textwrap
import threading
import time

import pytest
from harness import PYTHON, local
from harness.rigs.host import ALICE, EVE, Login

pytestmark = pytest.mark.lab(leases=True)  # as by default

RENAME_EXCHANGE = 2


def python(lab, source):
    """A command that becomes this program, so that a signal for the job's process reaches it."""
    path = lab.scratch / f"program{len(list(lab.scratch.glob('program*')))}.py"
    path.write_text("import ctypes, fcntl, mmap, os, signal, sys, threading, time\n" + textwrap.dedent(source))
    return f"exec {PYTHON} -u {path}"


@pytest.fixture
def host(lab):
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    return lab.shared_host("farm", rtt="20ms")


def test_one_users_refused_look_up_does_not_fail_anothers_getcwd(lab, host):
    """Eve stands in a folder of Alice's, which Alice then closes from above. The kernel may drop, for everybody, a name that Eve
    then looks up."""
    alice = Login(host, ALICE).start("mkdir -p home/project/work; cd home/project/work; echo; read; chmod 700 ../..; echo; read; "
                                     + python(lab, "print(os.getcwd())"), stdin=subprocess.PIPE)
    alice.read_line()
    eve = Login(host, EVE).start("cd home/project; echo; read; ! ls work", stdin=subprocess.PIPE)
    eve.read_line()
    alice.tell(), alice.read_line()
    eve.tell(), eve.finish()
    time.sleep(3)
    alice.tell()
    assert alice.finish().output == f"{host.mount}/home/project/work\n"


def test_a_moved_folder_is_followed_below_one_that_cannot_be_listed(lab):
    """Homes lie in a folder of mode 0711. Another client moves the folder in which a program stands, within one home. Its getcwd
    and its paths through `..` must follow. In the control the mode is 0755."""
    root, mover, client = lab.client("root", user="0:0"), lab.client("mover", user="1000:1000"), lab.client("client", user="1000:1000")
    for mode in "755", "711":
        root.plain(f"chmod 755 .; mkdir -m {mode} {mode}; mkdir {mode}/home; chown 1000 {mode}/home")
        mover.plain("mkdir -p old/work new; echo here >new/file", cwd=f"{mode}/home")
        shell = client.start_plain("echo; read; /bin/pwd -P; cat ../file 2>&1", cwd=f"{mode}/home/old/work", stdin=subprocess.PIPE)
        shell.read_line()
        mover.plain("mv old/work new", cwd=f"{mode}/home")
        time.sleep(3)
        shell.tell()
        assert shell.finish(None).output == f"{client.mount}/{mode}/home/new/work\nhere\n"


def test_a_folder_that_a_rename_did_not_replace_stays_alive(lab):
    """A client renames folder x onto the empty folder y. Just before that is judged, a colleague moves y to z and puts a file in
    it. The kernel marks as dead whichever folder it took for y, and would list z as empty."""
    near, far = lab.client("near"), lab.client("far", rtt="400ms")
    for delay in 0.3, 0.5, 0.7:
        near.plain(f"mkdir -p {delay}/x {delay}/y")
        here, there = far.mount / str(delay), near.mount / str(delay)
        inside, folder = os.open(here / "y", os.O_RDONLY), os.open(here, os.O_RDONLY)
        os.stat("x", dir_fd=folder)
        colleague = threading.Timer(delay, lambda: (os.rename(there / "y", there / "z"), (there / "z/file").touch()))
        colleague.start()
        os.rename("x", "y", src_dir_fd=folder, dst_dir_fd=folder)
        colleague.join()
        time.sleep(2)
        assert os.listdir(here / "z") == ["file"]
        os.close(inside), os.close(folder)


def keep_exchanging(lab, client, content=""):
    """Puts a new folder in the place of `y`, over and over. The old one lives on, where other users cannot reach it."""
    client.plain(f"mkdir -m 700 old; mkdir -p y/{content}")
    colleague = client.start_plain(python(lab, f"""
        print()
        for number in range(1 << 30):
            if os.path.exists("{lab.scratch}/stop"): break
            os.makedirs(f"old/{{number}}/{content}")
            ctypes.CDLL(None).renameat2(-100, b"old/%d" % number, -100, b"y", {RENAME_EXCHANGE})"""))
    colleague.read_line()
    return colleague


@pytest.mark.parametrize("content", ["", "inner"], ids=["empty", "full"])
@pytest.mark.parametrize("call", ["os.rmdir('y')", "os.rename('x', 'y')"], ids=["rmdir", "rename"])
def test_a_folder_that_is_exchanged_during_every_walk_gives_no_estale(lab, call, content):
    """The kernel walks a path again only once."""
    near, far = lab.client("near"), lab.client("far", rtt="200ms")
    near.plain("mkdir x")
    colleague = keep_exchanging(lab, near, content)
    answer = far.plain(python(lab, f"""
        try: {call}; print("made")
        except OSError as error: print(error.strerror)""")).output
    (lab.scratch / "stop").touch()
    colleague.finish()
    assert answer == ("Directory not empty\n" if content else "made\n")


def test_a_name_is_missing_in_a_folder_that_goes_out_of_reach_during_every_walk(lab):
    near, far = lab.client("near", user="0:0"), lab.client("far", rtt="200ms", user="1001:1001")
    keep_exchanging(lab, near)
    for number in range(4):
        with pytest.raises(FileNotFoundError):
            os.stat(far.mount / f"y/{number}")


def test_seekdir_invents_no_name(lab):
    """A program notes its places in a folder with telldir, names are added, and it goes back with seekdir, first to the start and
    then to the others."""
    program = python(lab, """
        libc = ctypes.CDLL(None)
        libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
        libc.telldir.restype = ctypes.c_long
        def make(names): [open(f"folder/{name}", "w").close() for name in names]
        def read(): return (entry := libc.readdir(folder)) and ctypes.string_at(entry + 19)
        def read_at(place): return libc.seekdir(folder, ctypes.c_long(place)) * 0 or read()
        os.mkdir("folder"), make(f"file-number-{number}" for number in range(300))
        folder, places = ctypes.c_void_p(libc.opendir(b"folder")), [0]
        while read(): places.append(libc.telldir(folder))
        make("n" * length for length in range(1, 60, 5))
        print(len({read_at(place) for place in places} - {b".", b"..", None, *os.listdir(b"folder")}))""")
    assert local(program, lab.scratch).output == "0\n"
    assert lab.client("client").plain(program).output == "0\n"


@pytest.mark.parametrize("user", ["owner", "visitor"])
def test_a_cached_name_gets_nobody_through_a_closed_folder(lab, user):
    lab.client("root", user="0:0").plain("chmod 777 .")
    clients = {"owner": lab.client("owner", user="1001:1001"), "visitor": lab.client("visitor", user="1002:1002")}
    clients["owner"].plain("mkdir -p d/e; echo text >d/e/a; chmod 666 d/e/a")
    clients[user].plain("cat d/e/a")
    clients["owner"].plain("chmod 0 d")
    for attempt in ["cat d/e/a", "echo more >>d/e/a", "ls d/e"]:
        assert "Permission denied" in clients[user].plain(attempt, status=None).errors, attempt


def test_a_caller_that_cannot_be_inspected_follows_moves_and_wins_no_race_twice(lab):
    lab.launcher = ["setpriv", "--bounding-set=-sys_ptrace"] * (os.geteuid() == 0)
    far, near = lab.client("far", rtt="60ms"), lab.client("near")
    worker = far.start_plain(python(lab, """
        import mmap
        ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE
        while line := input():
            try: print(eval(line))
            except OSError as error: print(error.strerror)"""), stdin=subprocess.PIPE)

    def ask(expression):
        return worker.tell(expression + "\n"), worker.read_line().strip()
    near.plain("echo -n text >file; mkdir folder")
    ask("os.stat('file')"), near.plain("mv file moved")
    assert ask("mmap.mmap(os.open('moved', os.O_RDWR), 0)[:]")[1] == "b'text'"
    ask("os.stat('folder')"), near.plain("mv folder renamed")
    assert ask("os.listdir('renamed')")[1] == "[]"
    for turn in range(12):
        (near.mount / f"task{turn}").mkdir()
        time.sleep(0.1), worker.tell(f"os.rename('task{turn}', 'claimed{turn}')\n"), time.sleep(0.025 * turn)
        try:
            os.rename(near.mount / f"task{turn}", near.mount / f"claimed{turn}")
            assert worker.read_line() == "No such file or directory\n"
        except FileNotFoundError:
            assert worker.read_line() == "None\n"


@pytest.mark.parametrize("path", ["closed/.", "closed/..", "closed/./", "closed/../open", "open/../closed/.", "link/.", "link/../open", "dotted"])
def test_dots_cannot_be_looked_up_in_a_closed_folder(lab, path):
    centre, office = lab.client("centre", user="0:0"), lab.client("office", user="4201:4201")
    centre.plain("mkdir closed open; ln -s closed link; ln -s closed/.. dotted")
    office.plain(f"test -d {path}")
    centre.plain("chmod 700 closed")
    assert "Permission denied" in office.plain(f"stat -L {path}", status=1).errors
    office.plain("test -d closed; test -d closed/; test -d link; test -d open/../closed")


@pytest.mark.parametrize("call", ["stat .", "stat ..", "ls .", "cat ../file", "touch ../new", "env -C .. true"])
def test_dots_cannot_be_looked_up_in_a_working_folder_that_has_been_closed(lab, call):
    centre, office = lab.client("centre", user="0:0"), lab.client("office", user="4201:4201")
    centre.plain("chmod 777 .; mkdir closed; touch file")
    shell = office.start_plain(f"{call} >/dev/null; echo; read; {call}", cwd="closed", stdin=subprocess.PIPE)
    shell.read_line(), centre.plain("chmod 744 closed"), shell.tell()
    assert "Permission denied" in shell.finish(None).errors


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_dots_are_found_in_what_is_mounted_on_a_closed_folder(lab):
    lab.client("centre", user="0:0").plain("mkdir -m 700 'a point'; touch file")
    lab.client("office", user="4201:4201").plain("unshare --mount sh -ec 'mount -t tmpfs none a*; ls a*/. a*/../file'")


def test_a_caller_that_cannot_be_inspected_finds_dots_in_a_closed_folder_and_nothing_else(lab):
    """The kernel asks about `closed` just as it does for `stat closed`."""
    lab.launcher = ["setpriv", "--bounding-set=-sys_ptrace"] * (os.geteuid() == 0)
    lab.client("centre", user="0:0").plain("mkdir -m 700 closed; touch closed/file")
    assert lab.client("office", user="4201:4201").plain(python(lab, """
        ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE
        print(os.stat("closed/.") == os.stat("closed"), os.path.exists("closed/./file"))""")).output == "True False\n"


@pytest.mark.parametrize("cwd, calls", [(".", ["os.link('top/a/x', 'top/b/x')", "os.unlink('top/b/x')"]), (".", ["os.mkdir('top/b/x')", "os.rmdir('top/b/x')"]),
                                        ("top/b", ["os.mkdir('../a/y')", "os.rmdir('../a/y')"])],
                         ids=["link", "rmdir", "from below"])
def test_a_change_below_a_folder_that_is_being_closed_gives_eacces_or_works(lab, cwd, calls):
    owner, office = lab.client("owner"), lab.client("office", rtt="6ms", user="1001:1001")
    owner.plain("mkdir -p top/a top/b; chmod 777 top/a top/b"), office.plain("touch top/a/x")
    changer = office.start_plain(python(lab, f"""
        import os, time
        print(); input()
        end = time.time() + 10
        while time.time() < end:
            for call in {calls}:
                try: eval(call)
                except (PermissionError, FileExistsError, FileNotFoundError): pass
                except OSError as error: print(call, error)"""), cwd=cwd, stdin=subprocess.PIPE)
    changer.read_line()
    owner.start_plain(python(lab, """
        import os, random, time
        while True: os.chmod("top", 0o700); time.sleep(random.random() / 100); os.chmod("top", 0o755); time.sleep(random.random() / 50)"""))
    changer.tell()
    assert changer.finish().output == ""


def test_dot_dot_does_not_lead_to_the_old_parent_of_a_folder_that_was_moved_out_of_reach(lab):
    owner, office = lab.client("owner"), lab.client("office", rtt="20ms", user="1001:1001")
    owner.plain("umask 0; mkdir -p top/b private; chmod 700 private; touch top/file")
    remover = office.start_plain(python(lab, """
        os.stat("../file"); print(); input()
        try: os.unlink("../file")
        except OSError: pass"""), cwd="top/b", stdin=subprocess.PIPE)
    remover.read_line()
    owner.plain("mv top/b private/b")
    remover.tell(), remover.finish()
    assert (owner.mount / "top/file").exists()


@pytest.mark.parametrize("change, wanted", [
    ("mv top/b private/b", "EACCES EACCES EACCES"), ("mv top/b/c private/c", "EACCES EACCES EACCES"),
    ("chmod 700 top", "EACCES EACCES EACCES"), ("chmod 700 top/b", "EACCES EACCES EACCES"), ("rmdir top/b/c", "b top above"),
    ("mv top/b/c private/c; chmod 700 top/b", "EACCES EACCES EACCES"), ("mv top/b/c private/c; rm -r top/b", "EACCES EACCES EACCES")])
def test_dot_dot_leads_out_of_a_folder_that_was_removed_but_not_out_of_one_that_is_out_of_reach(lab, change, wanted):
    owner, office = lab.client("owner"), lab.client("office", rtt="20ms", user="1001:1001")
    owner.plain("mkdir -p top/b/c private; chmod 700 private; printf above >f; printf top >top/f; printf b >top/b/f")
    reader = office.start_plain(python(lab, """
        import errno
        os.stat("../f"); print(); input()
        for path in 2 * ["../f", "../../f", "../../../f"]:
            try: print(open(path).read())
            except OSError as error: print(errno.errorcode[error.errno])"""), cwd="top/b/c", stdin=subprocess.PIPE)
    reader.read_line()
    owner.plain(change)
    reader.tell()
    assert reader.finish().output.split() == 2 * wanted.split()


@pytest.mark.lab(leases=True, settings=['orphan_grace = "5s"', 'sweep_every = "1s"'])
@pytest.mark.parametrize("way", ["colleague", "mount", "job", "replaced"])
def test_dot_dot_leads_out_of_a_removed_folder_that_the_servers_have_forgotten(lab, way):
    owner, office = lab.client("owner"), lab.client("office", rtt="20ms", user="1001:1001")
    owner.plain("umask 0; mkdir -p top/b top/new; printf top >top/f")
    reader = office.start_plain(python(lab, """
        print(); input()
        try:
            while True: os.stat("."); time.sleep(0.2)
        except OSError: print(open("../f").read())"""), cwd="top/b", stdin=subprocess.PIPE)
    reader.read_line()
    remove = {"colleague": owner.plain, "job": office.run}.get(way, office.plain)
    remove("mv -T top/new top/b" if way == "replaced" else "rmdir top/b")
    reader.tell()
    assert reader.finish().output == "top\n"


def test_dot_dot_is_refused_from_a_folder_that_was_renamed_within_a_parent_that_cannot_be_listed_until_its_name_is_given(lab):
    """Renaming it there is how an owner shuts out those who knew the old name."""
    owner, office = lab.client("owner"), lab.client("office", rtt="20ms", user="1001:1001")
    owner.plain("mkdir -p top/old; echo found >top/file; chmod 711 top")
    reader = office.start_plain(f"ls >/dev/null; echo; read; ! cat ../file; ls {office.mount}/top/new; cat ../file",
                                cwd="top/old", stdin=subprocess.PIPE)
    reader.read_line(), owner.plain("mv top/old top/new"), reader.tell()
    assert (reader.finish().output, reader.errors) == ("found\n", "cat: ../file: Permission denied\n")


@pytest.mark.parametrize("then", ["chmod 700 old", "rmdir old"])
def test_a_climb_from_a_moved_folder_is_not_refused_for_what_became_of_its_old_parent(lab, then):
    """Each climber begins while the news of both changes may have come, and the kernel has yet to move the folder."""
    owner, office = lab.client("owner"), lab.client("office", rtt="200ms", user="1001:1001")
    owner.plain("mkdir -p old/work new/place; printf new >new/f; printf old >f")
    reader = office.start_plain(python(lab, """
        def climb():
            try: found.add(open("../../f").read())
            except OSError as error: found.add(error.strerror)
        os.stat("../../f"), print(), input()
        found, climbers = set(), [threading.Thread(target=climb) for _ in range(30)]
        for climber in climbers: climber.start(), time.sleep(0.03)
        for climber in climbers: climber.join()
        print(*found)"""), cwd="old/work", stdin=subprocess.PIPE)
    reader.read_line(), owner.plain(f"mv old/work new/place; {then}"), reader.tell()
    assert reader.finish().output == "new\n"
