"""A job's changes to local disk: in its own temporary folder, and where outsiders can see them."""
import contextlib
import ctypes
import os
import select
import struct
import subprocess
import tempfile
import time

import pytest
from harness import BIN, PROGRAMS, PYTHON, eventually, local
from harness.stale import NEW, OLD, PAUSE, Stale, await_rest, proc_file, processes

PROGRAM = PROGRAMS / "random_calls.py"
SEEDS, STEPS = range(int(os.environ.get("AHEAD_SEEDS", 3))), 600
EVENTS = {0x2: "modify", 0x4: "attrib", 0x8: "close_write", 0x40: "moved_from", 0x80: "moved_to", 0x100: "create", 0x200: "delete"}


class Watcher:
    """Hears of every change in a folder."""

    def __init__(self, folder):
        libc = ctypes.CDLL(None)
        self.fd = libc.inotify_init()
        assert libc.inotify_add_watch(self.fd, bytes(folder), sum(EVENTS)) >= 0

    def events(self):
        heard = []
        while select.select([self.fd], [], [], 0)[0]:
            data = os.read(self.fd, 65536)
            while data:
                _, mask, _, length = struct.unpack_from("iIII", data)
                heard.append((EVENTS[mask & 0xfff], data[16:16 + length].rstrip(b"\0").decode()))
                data = data[16 + length:]
        return heard


@pytest.fixture
def folder(lab):
    (lab.scratch / "local").mkdir()
    return lab.scratch / "local"


def behind_a_cut_link(lab, *scripts):
    """Starts a job for each script, lets all run as far as they can on a guess, and returns their outputs."""
    client = lab.client("client")
    client.run("echo x >header; cat header")
    jobs = [client.start(f"{PAUSE}; read x <header; {script}", stdin=subprocess.PIPE) for script in scripts]
    assert [job.read_line() for job in jobs] == ["ready\n"] * len(jobs)
    client.link("--cut")
    for job in jobs:
        job.tell()
        await_rest(job)
    client.link("--heal")
    return [job.finish().output for job in jobs]


@pytest.mark.parametrize("flags", [[], ["--chaos", "5"]], ids=["ahead", "chaos"])
@pytest.mark.parametrize("place", ["private", "outside"])
def test_random_calls_under_a_guess_match_those_without(lab, place, flags):
    client = lab.client("client", rtt="4ms")
    client.plain(": >guessed")

    def transcript(run, seed, inside):
        with tempfile.TemporaryDirectory(dir="/dev/shm") as outside:
            return run(f"mkdir {inside}; /usr/bin/python3 {PROGRAM} {seed} {STEPS} {inside} {outside} $PWD/guessed").output.splitlines()

    (lab.scratch / "guessed").touch()
    for seed in SEEDS:
        expected = transcript(lambda script: local(script, lab.scratch), seed, f"{lab.scratch}/plain{seed}")
        found = transcript(lambda script: client.run(script, *flags, env={"TMPDIR": str(lab.scratch)}), seed,
                           "$TMPDIR/x" if place == "private" else f"{lab.scratch}/ahead{seed}")
        assert len(expected) > STEPS
        for number, (one, other) in enumerate(zip(expected, found)):
            assert one == other, "\n".join([f"seed {seed}:", *expected[max(number - 12, 0):number]])
        assert len(found) == len(expected)


FOLDER_WORK = """d=$(mktemp -d -p $PLACE); mkdir -p $d/a/b; cp header $d/a/b/f; ln -s a/b $d/link; ln $d/link/f $d/g; chmod 700 $d/a
    mv $d/a $d/c; (cd $d/c/b; [ "$(/bin/pwd -P)" = $d/c/b ]; cat f ../../g); [ ! -e $d/link/f ]; touch -d 2001-01-01 $d/g; stat -c %h:%Y $d/g"""


# The same steps, but for those that do wait outside the job's own folders: mkdir, and asking for a time, as cp and rm do.
BARE_FOLDER_WORK = f"""d=$PLACE/d; {PYTHON} -c 'from os import *
import sys
d, text = sys.argv[1], read(open("header", 0), 99)
chdir(d), write(open("a/b/f", O_WRONLY | O_CREAT), text), symlink("a/b", "link"), link("link/f", "g"), chmod("a", 0o700), rename("a", "c")
chdir("c/b"), write(1, read(open("f", 0), 99) + read(open("../../g", 0), 99)), utime("../../g", (0, 978307200))
assert getcwd() == d + "/c/b" and not access(d + "/link/f", F_OK)' $d; stat -c %h $d/g; link $d/g $PLACE/../kept"""


@pytest.mark.parametrize("place, work", [("$TMPDIR", f"{FOLDER_WORK}; ls $d $d/c; rm -r $d"),
                                         ("{folder}", f"{BARE_FOLDER_WORK}; unlink $d/c/b/f; unlink $d/link; unlink $d/g; rmdir $d/c/b $d/c $d")],
                         ids=["private", "outside"])
def test_folders_links_and_modes_do_not_wait(lab, folder, place, work):
    """With the link cut, any wait would be for ever. So the job's last step shows that there was none."""
    if place != "$TMPDIR":
        (folder / "d/a/b").mkdir(parents=True)
    before = {path: path.lstat().st_mode for path in folder.rglob("*")}
    script = f"PLACE={place.format(folder=folder)}; {PAUSE}; read x <header; {work} | sed 's/.*tmp.*:/:/'; exec -a got-there head -n1"
    stale = Stale(lab, script, env={"TZ": "UTC"})
    eventually(lambda: any(proc_file(pid, "cmdline").startswith("got-there") for pid in processes(stale.job)), seconds=20)
    assert {path: path.lstat().st_mode for path in folder.rglob("*")} == before
    stale.job.tell()
    *texts, status = stale.heal().output.split()[:3]
    assert texts == [NEW, NEW] and (status if place == "$TMPDIR" else f"{status}:{(folder.parent / 'kept').stat().st_mtime:.0f}") == "2:978307200"
    assert not list(folder.iterdir())


def test_work_on_outside_folders_that_does_wait_follows_the_truth(lab, folder):
    stale = Stale(lab, f"PLACE={folder}; {PAUSE}; read x <header; {FOLDER_WORK}; rm $d/c/b/f $d/link $d/g; rmdir $d/c/b $d/c $d", env={"TZ": "UTC"})
    assert not list(folder.iterdir())
    assert stale.heal().output.split() == [NEW, NEW, "2:978307200"]
    assert not list(folder.iterdir())


@pytest.mark.parametrize("doomed", ["echo x >old", "echo x >>old", "echo x >new", "mkdir new", "ln -s old new", "ln old new", "mv old new",
                                    "rm old", "chmod 600 old", "touch old", f"{PYTHON} -c 'import tempfile; tempfile.TemporaryFile(dir=\".\")'"])
def test_a_watcher_hears_nothing_of_a_wrong_guess(lab, folder, doomed):
    (folder / "old").write_text("old\n")
    watcher = Watcher(folder)
    Stale(lab, f"{PAUSE}; read v <header; cd {folder}; [ $v = {NEW} ] || {doomed}", env={"TMPDIR": str(lab.scratch)}).heal()
    assert watcher.events() == [] and (folder / "old").read_text() == "old\n"
    eventually(lambda: not list(lab.scratch.glob("ahead-*")))


@pytest.mark.parametrize("exists", [False, True])
def test_a_watcher_hears_once_that_a_file_is_closed_and_then_no_more(lab, folder, exists):
    if exists:
        (folder / "result").touch()
    watcher = Watcher(folder)
    # The second line is written through the kernel, since reading input waits.
    behind_a_cut_link(lab, f"{{ echo one; cat </dev/null; /bin/kill -0 1; echo two; }} >{folder}/result")
    heard = watcher.events()
    assert (folder / "result").read_text() == "one\ntwo\n" and {name for _, name in heard} == {"result"}
    kinds = [kind for kind, _ in heard]
    assert kinds[0] == ("modify" if exists else "create") and kinds.index("close_write") == len(kinds) - 1


@pytest.mark.parametrize("race", ["rm ticket", "mv ticket taken$me", "mkdir lock", "ln -s $me lock", "ln ticket lock", "(set -C; : >lock)",
                                  ": >$me && [ ! -e $other ]", "mkdir $me && [ ! -d $other ]",
                                  "echo y >flag-$me && [ $(cat flag-$other) = n ]"])
def test_two_jobs_never_both_win_a_race(lab, folder, race):
    for name in "ticket", "flag-a", "flag-b":
        (folder / name).write_text("n\n")
    outputs = behind_a_cut_link(lab, *(f"cd {folder}; me={me} other={other}; if {race}; then echo won; fi 2>&-" for me, other in ("ab", "ba")))
    assert outputs.count("won\n") == 1 or ("$other" in race and "won\n" not in outputs)


def test_a_listing_with_held_names_shows_what_an_outsider_adds_meanwhile(lab, folder):
    stale = Stale(lab, f"""{PAUSE}; cat calm; : >{folder}/ours; names=$(ls {folder}); echo $names; read""", change=":")
    (folder / "theirs").touch()
    stale.job.tell()
    stale.office.link("--heal")
    assert stale.job.finish().output == "calm\nours theirs\n"


def test_the_end_of_a_held_append_follows_what_an_outsider_appends_meanwhile(lab, folder):
    (folder / "log").write_text("1")
    stale = Stale(lab, f"""{PYTHON} -uc "import os; log = os.open('{folder}/log', os.O_WRONLY | os.O_APPEND); print('ready'); input()
open('calm').read(); os.write(log, b'2'); print(os.lseek(log, 0, os.SEEK_CUR))" """, change=":")
    local("printf theirs >>log", folder)
    stale.office.link("--heal")
    assert stale.job.finish().output == "8\n"


def test_a_folder_keeps_its_times_for_one_who_has_it_open_while_its_held_names_are_made(lab, folder):
    """tar says "file changed as we read it" otherwise."""
    assert lab.client("client", "20ms").run(f"""{PYTHON} -c "import os, time; os.mkdir('guess'); os.mkdir('{folder}/new')
folder = os.open('{folder}', 0)
times = lambda: (os.fstat(folder).st_mtime_ns, os.fstat(folder).st_ctime_ns)
before = times(); time.sleep(0.3); print(times() == before); os.rmdir('{folder}/new'); print(times() == before)" """).output == "True\nFalse\n"


def test_setting_a_mode_does_not_wait_for_what_other_processes_hold(lab, folder):
    (folder / "file").touch(0o644), os.mkfifo(folder / "go")
    stale = Stale(lab, f"""cd {folder}; exec 3<&0; (read -r _ <&3; : >$OLDPWD/new; exec sleep 100) &
        exec {PYTHON} -uc "import os; go = os.open('go', os.O_RDWR); print('ready')
os.read(go, 1), os.chmod('file', 0o600)" """)
    (folder / "go").write_text("x")
    eventually(lambda: (folder / "file").stat().st_mode & 0o777 == 0o600, seconds=20)
    assert not (stale.centre.mount / "new").exists()


def test_a_lock_on_a_new_file_has_one_holder(lab, folder):
    script = f"flock {folder}/lock sh -c 'mkdir {folder}/held && sleep 0.2 && rmdir {folder}/held && echo alone'"
    assert behind_a_cut_link(lab, script, script) == ["alone\n"] * 2


def test_a_shell_keeps_the_lock_that_its_child_took_on_a_new_file(lab, folder):
    script = f"exec 9>{folder}/lock; flock 9; echo mine >&9; flock -n {folder}/lock true || echo held; exec 9>&-; flock -n {folder}/lock cat {folder}/lock"
    assert behind_a_cut_link(lab, script) == ["held\nmine\n"]


def test_a_local_file_is_read_under_the_lock_on_the_share_that_protects_it(lab, folder):
    """The job's lock is granted, but only after another holder has come and gone."""
    (folder / "value").write_text(f"{OLD}\n")
    client, other = lab.client("client"), lab.client("other")
    client.run(": >lock; cat lock")
    job = client.start(f"exec 9<lock; {PAUSE}; sleep 0.05; flock 9; cat {folder}/value", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    client.link("--cut")
    job.tell()
    local("sleep 0.3")
    await_rest(job)
    other.plain(f"flock lock sh -c 'echo {NEW} >{folder}/value'")
    client.link("--heal")
    assert job.finish().output == f"{NEW}\n"


def overtaken(lab, preparation, script, outsider):
    """Runs `script` as far as it gets behind a cut link, and then the outsider's on another client. Returns both outputs."""
    client, other = lab.client("client"), lab.client("other")
    job = client.start(f"{preparation}; {PAUSE}; {script}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    client.link("--cut")
    job.tell()
    local("sleep 0.3")
    await_rest(job)
    theirs = other.plain(outsider).output
    client.link("--heal")
    return job.finish().output, theirs


LOCK_NAMES = {"mkdir": ("mkdir lock", "rmdir lock"), "exclusive": ("(set -C; : >lock)", "rm lock"),
              "link": ("ln token lock", "rm lock"), "symlink": ("ln -s me lock", "rm lock"), "rename": ("mv token lock", "mv lock token")}


@pytest.mark.parametrize("opened", ["under the lock", "before"])
@pytest.mark.parametrize("way", LOCK_NAMES)
def test_a_name_on_the_share_can_lock_a_local_counter(lab, folder, way, opened):
    """The job's guess that the name is free comes true, but another holder has come and gone meanwhile."""
    counter, (lock, unlock) = folder / "counter", LOCK_NAMES[way]
    counter.write_text("0\n")
    add_one = f"{lock}; read v <SOURCE; echo $((v + 1)) >{counter}; {unlock}"
    overtaken(lab, f": >token; {lock}; {unlock}; ls >/dev/null; exec 8<{counter}",
              add_one.replace("SOURCE", "&8" if opened == "before" else str(counter)), add_one.replace("SOURCE", str(counter)))
    assert counter.read_text() == "2\n"


@pytest.mark.parametrize("change, is_unchanged", [(": >new", "[ ! -e new ]"), ("echo up >>old", "[ ! -s old ]"), ("rm old", "[ -e old ]")],
                         ids=["create", "write", "remove"])
def test_a_job_that_raises_a_flag_on_the_share_sees_an_earlier_one_on_local_disk(lab, folder, change, is_unchanged):
    outputs = overtaken(lab, ": >old; ls >/dev/null", f"{change}; if [ -e {folder}/flag ]; then echo seen; fi",
                        f": >{folder}/flag; if {is_unchanged}; then echo first; fi")
    assert outputs == ("seen\n", "first\n")


@pytest.mark.parametrize("place", [".", "$TMPDIR", "{folder}"], ids=["share", "private", "outside"])
def test_nothing_comes_between_the_parts_of_a_long_append(lab, folder, place):
    program = """import os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
if os.fork() == 0:
    for _ in range(8): os.path.exists("guess"), os.write(log, b"[" + b"." * (5 << 20) + b"]")
    os._exit(0)
while not os.waitpid(-1, os.WNOHANG)[0]: os.path.exists("guess"), os.write(log, b"x")
text = open(sys.argv[1], "rb").read()
print([len(part.partition(b"]")[0]) >> 20 for part in text.split(b"[")[1:] if b"x" not in part.partition(b"]")[0]])
os.remove(sys.argv[1])"""
    client = lab.client("client", "4ms")
    assert client.run(f"{PYTHON} -c '{program}' {place.format(folder=folder)}/log").output == f"{[5] * 8}\n"


def test_watches_and_leases_on_the_share_work_or_are_refused_but_are_never_silent(lab, folder):
    program = f"""import ctypes, fcntl, os
libc = ctypes.CDLL(None)
for path in b".", b"{folder}":
    assert libc.inotify_add_watch(watcher := libc.inotify_init(), path, 0x100) > 0
    os.mkdir(path + b"/made"), print(b"made" in os.read(watcher, 999))
print(libc.fcntl(os.open("f", os.O_RDWR | os.O_CREAT), fcntl.F_SETLEASE, fcntl.F_WRLCK), libc.fcntl(os.open(".", 0), fcntl.F_NOTIFY, fcntl.DN_CREATE))"""
    assert lab.client("client").run(f"{PYTHON} -c '{program}'").output == "True\nTrue\n-1 -1\n"


@pytest.mark.parametrize("place", [".", "$TMPDIR", "{folder}"], ids=["share", "private", "outside"])
def test_a_descriptor_that_is_sent_over_a_socket_shares_its_offset(lab, folder, place):
    program = """import os, socket, sys
os.path.exists("guess")
ours, (one, other) = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), socket.socketpair()
os.write(ours, b"a"), socket.send_fds(one, [b"x"], [ours])
theirs = socket.recv_fds(other, 1, 1)[1][0]
os.write(theirs, b"b"), os.path.exists("again"), os.write(ours, b"c"), os.write(theirs, b"d"), os.close(ours), os.close(theirs)
print(open(sys.argv[1]).read()), os.remove(sys.argv[1])"""
    assert lab.client("client", "4ms").run(f"{PYTHON} -c '{program}' {place.format(folder=folder)}/file").output == "abcd\n"


@pytest.mark.parametrize("chaos", ["0", "10"])
@pytest.mark.parametrize("place", ["$TMPDIR", "{folder}"], ids=["private", "outside"])
def test_processes_that_fight_over_folders_lose_no_file(lab, folder, place, chaos):
    """Each moves its files through folders that the others keep making, moving and removing, partly by calls that wait."""
    script = f"""share=$PWD; cd {place.format(folder=folder)}; mkdir done
    for me in 1 2 3 4; do for n in $(seq 12); do
        [ -e $share/guess$n ] || echo $me.$n >file$me
        until mkdir -p a/b && mv file$me a/b/$me.$n; do :; done
        mkfifo a/b/fifo && rm a/b/fifo || :
        mv -T a moved$me.$n && ln -s ../moved$me.$n done/$me.$n || :
        rmdir a/b a || :
    done 2>/dev/null & done; wait
    find . -type f -exec cat {{}} + | sort -u | wc -l; find -L done -type l | wc -l; rm -r *"""
    assert lab.client("client", "10ms").run(script, "--chaos", chaos).output == "48\n0\n"
    assert not list(folder.iterdir())


ESCAPES = {"moved": "mv $TMPDIR/d/f {folder}/f", "linked": "ln $TMPDIR/d/f {folder}/f", "folder": "mv -T $TMPDIR/d {folder}",
           "opened again": "ln $TMPDIR/d/f {folder}/f; exec 5>>$TMPDIR/d/f",
           "second name": "ln $TMPDIR/d/f $TMPDIR/g; mv $TMPDIR/g {folder}/f; exec 5>>$TMPDIR/d/f"}


@pytest.mark.parametrize("guess", [":", "read x <header"], ids=["committed", "held"])
@pytest.mark.parametrize("how", ESCAPES)
def test_a_file_that_leaves_the_private_folder_is_written_before_the_share_says_so(lab, folder, how, guess):
    client, colleague = lab.client("client", "300ms"), lab.client("colleague")
    colleague.plain("echo x >header")
    job = client.start(f"""cat header >/dev/null; [ ! -e flag ]; /bin/kill -0 $$; {guess}; mkdir $TMPDIR/d; exec 5>$TMPDIR/d/f
        {ESCAPES[how].format(folder=folder)}; {PAUSE}; read x <header; echo data >&5; : >flag""",
                       stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    assert job.read_line() == "ready\n", job.errors
    job.tell()
    eventually(lambda: (colleague.mount / "flag").exists())
    assert (folder / "f").read_text() == "data\n"
    job.finish()


def test_a_socket_and_a_held_file_never_both_get_one_private_name(lab):
    """The child asks for the name while its parent's bind waits for a guess."""
    program = """import os, socket, time
name = os.environ["TMPDIR"] + "/name"
os.path.exists("guess"), os.kill(os.getppid(), 0)
is_child = os.fork() == 0
time.sleep(0.25 * is_child), os.path.exists("guess")
try:
    os.open(name, os.O_CREAT | os.O_EXCL | os.O_WRONLY) if is_child else socket.socket(socket.AF_UNIX).bind(name)
    print("won")
except OSError:
    print("lost")
is_child or os.wait()"""
    assert sorted(lab.client("client", "500ms").run(f"{PYTHON} -c '{program}'; :").output.split()) == ["lost", "won"]


@pytest.mark.parametrize("outer", [">", ">>"])
@pytest.mark.parametrize("inner", [">", ">>", "1<>"])
def test_standard_output_is_opened_again_as_linux_does_it(lab, folder, outer, inner):
    client = lab.client("client", "20ms")
    script = f"[ -e guess ]; echo a long first line; echo second {inner}/dev/stdout; [ -e guess ]; echo third; /bin/echo 4 {inner}/dev/fd/1; echo 5"
    for log, launcher in ("plain", ""), ("ahead", f"{BIN}/ahead run --"):
        local(f"{launcher} bash -c '{script}' {outer}{folder}/{log}", client.mount)
    assert (folder / "ahead").read_bytes() == (folder / "plain").read_bytes()


def test_a_dangling_link_that_comes_to_lead_to_a_held_file_is_no_folder(lab):
    """The path through the link was once remembered as one that the kernel resolves just as the job would."""
    script = f"""{PYTHON} -c 'import os, time
temporary = os.environ["TMPDIR"]
os.symlink("t", temporary + "/d"); time.sleep(0.5); open("guess", "w").close()
os.path.exists(temporary + "/d/a"); open(temporary + "/t", "w").close()
try: os.stat(temporary + "/d/a")
except OSError as error: print(error.strerror)'"""
    assert lab.client("client", rtt="50ms").run(script).output == "Not a directory\n"


REMOVED_FOLDER = "mkdir a; cd a; rmdir ../a; readlink /proc/self/cwd"
REMOVED = {
    "temporary folder": f"cd $TMPDIR; {REMOVED_FOLDER}",
    "local folder": f"cd $LOCAL; {REMOVED_FOLDER}",
    "folder of the share": REMOVED_FOLDER,
    "folder of the share and its parent": "mkdir -p top/a; cd top/a; rm -r ../../top; readlink /proc/self/cwd",
    "temporary file": "exec 5>$TMPDIR/a; rm $TMPDIR/a; readlink /proc/self/fd/5",
    "local file": "exec 5>$LOCAL/a; rm $LOCAL/a; readlink /proc/self/fd/5",
    "private file": "exec 5>$LOCAL/private/a; rm $LOCAL/private/a; readlink /proc/self/fd/5",
    "private file, opened again": ": >$LOCAL/private/a; exec 5<$LOCAL/private/a; rm $LOCAL/private/a; readlink /proc/self/fd/5",
    "local file, opened again": ": >$LOCAL/a; exec 5<$LOCAL/a; rm $LOCAL/a; readlink /proc/self/fd/5",
    "renamed temporary file": "exec 5>$TMPDIR/b; mv $TMPDIR/{b,a}; rm $TMPDIR/a; readlink /proc/self/fd/5",
    "folder entered through a link": "mkdir a; ln -s a link; cd link; rmdir ../a; readlink /proc/self/cwd",
    "renamed folder": "mkdir b; cd b; mv ../b ../a; rmdir ../a; readlink /proc/self/cwd",
    "folder entered by a descriptor": f"""mkdir -p top/a; {PYTHON} -c 'import os
os.fchdir(os.open("top/a", 0)), os.system("rm -r ../../top"), print(os.readlink("/proc/self/cwd"))'""",
}


@pytest.mark.parametrize("what", REMOVED)
def test_a_link_in_proc_tells_the_name_of_what_has_been_removed(lab, what):
    (private := lab.scratch / "private").mkdir()
    job = lab.client("client", rtt="200ms").run(f": >guess; {REMOVED[what]}", "--private", str(private), env={"LOCAL": lab.scratch})
    assert job.output.endswith("/a (deleted)\n")


@pytest.mark.parametrize("entry", ['os.chdir("link")', 'os.fchdir(os.open("b/c", 0))'], ids=["link", "descriptor"])
def test_a_link_in_proc_tells_where_the_folders_were_that_a_colleague_has_removed(lab, entry):
    client, centre = lab.client("client", rtt="4ms"), lab.client("centre")
    centre.plain("mkdir -p top/a/b/c; ln -s b/c top/a/link")
    job = client.start(f"""{PYTHON} -c 'import os
{entry}, print(flush=True), input(), print(os.readlink("/proc/self/cwd"))'""", cwd="top/a", stdin=subprocess.PIPE)
    assert job.read_line() == "\n", job.errors
    centre.plain("rm -r top"), job.tell()
    assert job.finish().output.strip() == f"{client.mount}/top/a/b/c (deleted)"


@pytest.mark.parametrize("moves", ["mkdir b; cd b; mv ../b ../a", "mkdir a; cd a; mv ../a ../b; cd ../b; mv ../b ../a"],
                         ids=["once", "and back"])
def test_a_link_in_proc_tells_where_the_job_had_moved_the_folder_that_a_colleague_has_removed(lab, moves):
    job = lab.client("client", rtt="4ms").start(f"{moves}; {PAUSE}; readlink /proc/self/cwd", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    lab.client("centre").plain("rmdir a"), job.tell()
    assert job.finish().output.endswith("/a (deleted)\n")


def test_a_link_in_proc_tells_no_name_that_came_of_a_wrong_guess(lab):
    script = f"mkdir a; cd a; {PAUSE}; if mv ../a ../guessed; then ls ../guessed; fi; readlink /proc/self/cwd"
    assert Stale(lab, script, change="rmdir a").heal().output.endswith("/a (deleted)\n")


REMADE = """
import os, time
name = os.environ["TMPDIR"] + "/tool"
os.close(os.open(name, os.O_CREAT, 0o755)), print(name, flush=True), input()
child = os.fork()
if child:
    time.sleep(0.6)
os.mkdir(f"guess{child}"), os.write(os.open(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o755), b"x")
if child:
    os.wait()
"""


def test_an_open_that_waits_does_not_make_a_name_that_has_been_promised_meanwhile(lab):
    """The child's open of a program waits for its guess. Meanwhile the file is removed, and its parent makes it anew ahead of the server."""
    (lab.scratch / "remade.py").write_text(REMADE)
    job = lab.client("client", rtt="1s").start(f"{PYTHON} {lab.scratch}/remade.py", stdin=subprocess.PIPE)
    name = job.read_line().strip()
    job.tell(), time.sleep(0.3)
    with contextlib.suppress(FileNotFoundError):  # on a busy machine the job may have ended by now
        os.remove(name)
    job.finish()
