"""The share is the same under any name."""
import os
import signal
import subprocess
import time

import pytest
from harness import BIN, PYTHON, local
from harness.rigs.file import RUN, in_own_mounts, script_file
from harness.stale import await_rest, supervisor_of

pytestmark = pytest.mark.skipif(subprocess.run(["unshare", "-m", "true"], stderr=subprocess.DEVNULL).returncode != 0,
                                reason="bind mounts need root")

SCRIPT = """: >$SHARE/project/fresh; [ -e $ALIAS/fresh ]; rm $ALIAS/fresh; [ ! -e $SHARE/project/fresh ]
    echo new >$SHARE/project/made; cat $ALIAS/made; echo newer >$ALIAS/made; cat $SHARE/project/made $FILE
    cd $ALIAS/sub; /bin/pwd -P; ls ../..; cat ../../beside; readlink /proc/self/fd/3 3<../made
    ln ../made $SHARE/link || :; mkdir $FROZEN/x || :; echo x >$FROZEN/project/made || :; rm $FROZEN/project/made || :; cat $FROZEN/project/made"""
MOUNT = "mount --bind $SHARE/project $ALIAS; mount --bind -o ro $SHARE $FROZEN; mount --bind $SHARE/project/made $FILE"


@pytest.mark.parametrize("start, is_late", [("$SHARE", False), ("$ALIAS/sub", False), ("$SHARE", True)])
def test_a_job_sees_through_bind_mounts_what_the_plain_mount_shows(lab, start, is_late):
    client, top = lab.client("client", "20ms"), lab.scratch / "top"
    names = {"SHARE": client.mount, "ALIAS": top / "alias", "FROZEN": top / "frozen", "FILE": top / "file"}
    env = {**{name: str(path) for name, path in names.items()}, "SCRIPT": f"/bin/pwd -P; {SCRIPT}"}
    local("mkdir -p $ALIAS $FROZEN $SHARE/project/sub; touch $FILE $SHARE/project/made; echo local >$ALIAS/../beside", env=env)

    def outcome(launcher):
        if is_late:  # the mounts are made once the job has started, which it says through a FIFO
            return local(f"""cd {top}; rm -f fifo back; mkfifo fifo back; unshare -m sh -ec '{{ read x <{top}/fifo; {MOUNT}; echo >{top}/back; }} &
                cd {start}; exec {launcher} bash -ec "echo >{top}/fifo; read <{top}/back; $SCRIPT" 2>&1'""", env=env).output
        return local(f"""unshare -m sh -ec '{MOUNT}; cd {start}; exec {launcher} bash -ec "$SCRIPT" 2>&1'""", env=env).output

    expected = outcome("")
    assert expected.count("newer\n") == 3 and expected.count("Read-only") == 3 and "cross-device" in expected
    assert outcome(f"{BIN}/ahead run --") == expected


def compare_across(lab, setup, before, change, after):
    """An administrator makes a change to the mounts in the middle of a script, which runs once on the plain mount and once as a job."""
    client = lab.client("client", "4ms")
    local("mkfifo there back", lab.scratch)
    script = f"{before}; echo >$L/there; read <$L/back; {after}; true"

    def outcome(name, launcher):
        (client.mount / name).mkdir()
        output = local(f"""unshare -m bash -ec '{setup}; {{ read <$L/there; {change}; echo >$L/back; }} &
            exec {launcher} bash -c "$SCRIPT" 2>&1'""", client.mount / name,
                       env={"L": str(lab.scratch), "SHARE": str(client.mount), "SCRIPT": script}).output
        return output.replace(f"/{name}", "/top")

    expected = outcome("waiting", "")
    assert outcome("running", f"{BIN}/ahead run --") == expected
    return expected


CHANGES = "echo new >file; echo x >new; mkdir new; ln file new; ln -s file new; mv file new; chmod 0 file; touch file; rm file; [ -w file ] || cat file"


@pytest.mark.parametrize("place, mount", [("$PWD", "$SHARE"), ("$L/alias", "$L/alias"), ('"$L/a b"', '"$L/a b"'), ("$L/many/40", "$L/many/40"),
                                          ("$L/" + "long/" * 60, "$L/" + "long/" * 60)], ids=["main", "alias", "space", "fortieth", "long path"])
def test_a_job_changes_nothing_through_a_mount_that_has_been_made_read_only(lab, place, mount):
    setup = "echo old >file" if mount == "$SHARE" else f"""echo old >file; mkdir -p {mount} $L/many/{{1..80}}
        for other in $L/many/{{1..39}} {mount} $L/many/{{41..80}}; do mount --bind . "$other"; done"""
    output = compare_across(lab, setup, f"cd {place}; cat file", f"mount -o remount,bind,ro {mount}", CHANGES)
    assert output.count("Read-only") == 9 and output.endswith("old\n")


def test_a_process_with_no_descriptor_left_sees_a_new_mount(lab):
    assert compare_across(lab, "mkdir build; touch build/hidden", "ls build", "mount -t tmpfs build build",
                          "ulimit -n 3; [ -e build/hidden ] || echo gone") == "hidden\ngone\n"


def test_a_job_can_write_through_a_mount_that_has_been_made_writable(lab):
    assert compare_across(lab, "mkdir -p $L/alias; mount --bind -o ro . $L/alias", "cd $L/alias; touch file",
                          "mount -o remount,bind,rw $L/alias", "echo new >file; cat file").endswith("new\n")


def test_a_job_changes_nothing_through_a_bind_mount_once_the_whole_file_system_is_read_only(lab):
    output = compare_across(lab, "echo old >file; mkdir -p $L/alias; mount --bind . $L/alias", "cd $L/alias",
                            "mount -i -o remount,ro $SHARE", f"{CHANGES}; mount -i -o remount,rw $SHARE")
    assert output.count("Read-only") == 9


def test_a_job_can_write_through_a_bind_mount_whose_parent_it_has_just_moved(lab):
    move = """perl -e 'open F, ">flag"; rename "$ENV{L}/from", "$ENV{L}/to"; open G, ">$ENV{L}/to/alias/file" or die $!'"""
    assert compare_across(lab, "mkdir -p $L/from/alias; mount --bind . $L/from/alias", ":", ":",
                          f"{move}; ls; umount $L/to/alias; rmdir $L/to/alias $L/to") == "file\nflag\n"


def test_a_job_crosses_into_what_has_been_mounted_inside_the_share_and_back(lab):
    output = compare_across(
        lab, "mkdir -p a/build a/part b/build; echo hidden | tee a/build/config >a/file; echo other >b/build/config; ln -s a/build link",
        "cat a/build/config link/config", "mount -t tmpfs build a/build; echo mounted >$L/file; mount --bind $L/file a/file; mount --bind b a/part",
        """ls a/build; echo made >a/build/made; mkdir link/sub; cat $PWD/a/build/made link/../file b/build/config a/part/build/config
        mv a/build/made b; rmdir a/build; ls . a/build/.. b; cd a/build/sub; /bin/pwd -P; echo up >../../up; cat ../../../a/up; cd -P ../..; /bin/pwd -P""")
    assert output.count("hidden") == 2 and "made\nmounted\nother\nother\n" in output


@pytest.mark.parametrize("before, change, after", [
    (":", "mount -t tmpfs build a/build; echo mounted >a/build/config", "mv a moved; cat moved/build/config"),
    ("cd $L/alias", "mount --bind -o ro . $L/alias", "echo new >file; cat file"),
    (":", "mount -t tmpfs cover $SHARE", "ls $SHARE"),
    ("cp /bin/echo .", "mount -i -o remount,bind,noexec $SHARE", "./echo ran")],
    ids=["a mount's parent is renamed", "a mount covers the one in use", "a mount covers the share", "noexec"])
def test_a_job_follows_rarer_changes_of_the_mounts(lab, before, change, after):
    compare_across(lab, "mkdir -p a/build $L/alias; echo hidden >a/build/config; mount --bind . $L/alias", before, change, after)


INNER = "mkdir -p a/b/build other; echo hidden >a/b/build/config"
MOUNT_INNER = "mount -t tmpfs build a/b/build; echo mounted >a/b/build/config"


@pytest.mark.parametrize("move", ["mv a moved", "mv a other; mv other/a moved", "setpriv mv a moved",
                                  "mkfifo a/b/fifo; : <>a/b/fifo; mv a moved; : <>moved/b/fifo"],
                         ids=["once", "twice", "by an outsider", "after a call on the mount"])
def test_a_mount_moves_with_a_folder_above_it(lab, move):
    assert compare_across(lab, INNER, ":", MOUNT_INNER, f"""cat a/b/build/config; {move}; mkdir -p a/b/build; echo new >a/b/build/config
        cat $PWD/a/b/build/config $PWD/moved/b/build/config; cd moved/b/build; cat config; ls ../../..""").startswith(
            "mounted\nnew\nmounted\nmounted\n")


@pytest.mark.parametrize("change, after, error", [
    ("mount -i -o remount,bind,noexec $SHARE", "[ -x echo ] || LD_PRELOAD=./libc.so.6 /bin/true", "cannot be preloaded"),
    ("mount -i -o remount,bind,nosymfollow $SHARE", "readlink link; cat link", "Too many levels"),
    ("mount --bind -o ro $SHARE $SHARE", "echo a >here; cat here; echo b >$PWD/there", "Read-only"),
    ("mount -t tmpfs cover $SHARE", "echo a >here; echo b >$SHARE/top; cat here $SHARE/top $PWD/here; cd /; setpriv umount $SHARE; cat $OLDPWD/here", "No such")],
    ids=["noexec", "nosymfollow", "covered by itself", "covered for a while"])
def test_each_mount_of_the_share_has_its_own_options_and_files(lab, change, after, error):
    output = compare_across(lab, "cp /bin/echo /lib/x86_64-linux-gnu/libc.so.6 .; ln -s echo link", ":", change, after)
    assert error in output


ALIAS = "mkdir -p $L/alias; mount --bind . $L/alias"


def remount(mount):
    """Says whether Linux allows it, and leaves the mount writable."""
    return f"if mount -i -o remount,bind,ro {mount} 2>/dev/null; then echo idle; mount -i -o remount,bind,rw {mount}; else echo busy; fi"


def test_a_mount_on_which_a_job_has_a_file_open_for_writing_cannot_be_made_read_only(lab):
    compare_across(lab, ALIAS, "exec 3>$L/alias/file", "mount -o remount,bind,ro $L/alias 2>/dev/null || :", "echo text >&3")


@pytest.mark.parametrize("before, answers", [
    ("exec 3>file", "busy idle"),
    ("exec 3>>$L/alias/file", "idle busy"),
    ("exec 3<>file 4>$L/alias/other; exec 3>&-", "idle busy"),
    ("exec 3>file 4>&3 3>&-", "busy idle"),
    ("echo text >file; echo text >$L/alias/file; exec 3<file", "idle idle"),
    ("{ echo text >missing/file; echo text >$L/alias; } 2>/dev/null", "idle idle"),
    ("exec 3>$L/alias/file; setpriv true; exec 3>&-; setpriv true", "idle idle"),
    ("exec 3>file; { read <$L/end; } & exec 3>&-", "busy idle"),
    ("exec 3>file; { read <$L/end; } & exec 3>&-; kill -9 $!; wait $! 2>/dev/null", "idle idle"),
    ("perl -e 'open F, q(>file); exec qw(sh -c), q(echo >$L/ready; read x <$L/end)' & read <$L/ready", "idle idle")],
    ids=["main", "alias", "one of two", "duplicate", "closed", "refused", "lent to a plain program", "a child's", "a killed child's", "closed by execve"])
def test_a_mount_is_busy_exactly_while_a_job_can_write_through_it(lab, before, answers):
    local("mkfifo ready end", lab.scratch)
    output = compare_across(lab, ALIAS, before, f"{remount('$SHARE')}; {remount('$L/alias')}", "[ -z \"$(jobs -r)\" ] || echo >$L/end; wait")
    assert output.split() == answers.split()


def test_a_job_that_writes_through_a_bind_mount_of_one_file_keeps_it_busy(lab):
    assert compare_across(lab, "touch file $L/single; mount --bind file $L/single", "exec 3>$L/single", remount("$L/single"),
                          "echo text >&3; exec 3>&-; cat file") == "busy\ntext\n"


@pytest.mark.parametrize("cover", ["-t tmpfs cover", "--bind -o ro $SHARE"], ids=["by another", "by itself"])
def test_a_mount_is_busy_for_a_file_that_was_opened_while_it_was_covered(lab, cover):
    change = "umount $SHARE; mount -i -o remount,bind,ro $SHARE 2>/dev/null || echo busy"
    assert compare_across(lab, ":", f"setpriv mount {cover} $SHARE; exec 3>file", change, "echo text >&3; cat file") == "busy\ntext\n"


def test_a_file_that_was_opened_through_a_covered_bind_mount_stays_writable(lab):
    assert compare_across(lab, ALIAS, "cd $L/alias; setpriv mount -t tmpfs cover $L/alias; exec 3>file",
                          "umount $L/alias; mount -i -o remount,bind,ro $L/alias 2>/dev/null || :", "echo text >&3; cat file") == "text\n"


def test_a_mapping_keeps_its_mount_busy_after_its_descriptor_is_closed(lab):
    client, alias = lab.client("client", "4ms"), f"{lab.scratch}/alias"
    program = script_file(lab, f"""import ctypes, os
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def remount():
    os.system("setpriv sh -c '{remount(alias)}'")
file = os.open("{alias}/file", os.O_RDWR)
address = libc.mmap(None, 4096, 3, 1, file, 0)
os.close(file)
remount()
libc.munmap(ctypes.c_void_p(address), 4096)
remount()""")
    job = in_own_mounts(client, f"mkdir {alias}; echo old >file; mount --bind . {alias}; {PYTHON} {program}; {RUN} {PYTHON} {program}")
    assert job.output.split() == ["busy", "idle"] * 2


@pytest.mark.parametrize("is_shared", [False, True], ids=["workstation", "shared host"])
def test_a_mount_stays_busy_through_rollbacks(lab, is_shared):
    client = lab.shared_host("host", "4ms", "host;root") if is_shared else lab.client("client", "4ms")
    script = script_file(lab, f"""ask() {{ setpriv sh -c '{remount(client.mount)}' 3>&-; }}
        for i in 1 2 3; do exec 3>file; cat file; ask; echo $i >&3; exec 3>&-; cat file; ask; done""")
    job = in_own_mounts(client, f"{BIN}/ahead run --chaos 30 -- bash {script}")
    assert job.output.split() == [word for i in "123" for word in ("busy", i, "idle")]


def test_a_new_daemons_mount_is_busy_for_a_file_that_a_job_had_open_before(lab):
    client = lab.client("client", "4ms")
    job = client.start("exec 3>file; echo open; read x; cat file; echo again; read x; echo text >&3", stdin=subprocess.PIPE)
    assert job.read_line() == "open\n"
    client.daemon("stop")
    client.daemon("start")
    job.tell()
    assert job.read_line() == "again\n"
    assert local(remount(client.mount)).output == "busy\n"
    job.tell()
    job.finish()
    assert local(f"{remount(client.mount)}; cat {client.mount}/file").output == "idle\ntext\n"


def test_a_file_of_the_former_mount_stays_writable_if_the_new_one_is_made_read_only_before_the_job_rejoins(lab):
    client = lab.client("client", "4ms")
    job = client.start("""exec 3>file; echo open; read x; cat file; echo text >&3
        ! (echo text >other) 2>&1""", stdin=subprocess.PIPE)
    assert job.read_line() == "open\n"
    os.kill(supervisor := supervisor_of(job), signal.SIGSTOP)
    client.daemon("stop")
    client.daemon("start")
    local(f"mount -i -o remount,bind,ro {client.mount}")
    os.kill(supervisor, signal.SIGCONT)
    await_rest(job)
    job.tell()
    assert "other: Read-only file system" in job.finish().output
    assert (client.mount / "file").read_text() == "text\n"


def test_a_job_heeds_a_new_daemons_read_only_mount_even_before_it_rejoins(lab):
    client = lab.client("client", "4ms")
    program = script_file(lab, f"""import os
file = os.open("file", os.O_WRONLY | os.O_CREAT)
os.listdir(), os.write(1, b"open\\n"), os.read(0, 1)
os.write(file, b"text")
try:
    os.mkdir("{client.mount}/folder")
except OSError as error:
    print(error.strerror)""")
    job = client.start(f"exec {PYTHON} {program}", stdin=subprocess.PIPE)
    assert job.read_line() == "open\n"
    os.kill(supervisor := supervisor_of(job), signal.SIGSTOP)
    client.daemon("stop")
    client.daemon("start")
    local(f"mount -i -o remount,bind,ro {client.mount}")
    job.tell(), await_rest(job, spinning=1)  # the supervisor is not asleep
    os.kill(supervisor, signal.SIGCONT)
    assert job.finish().output == "Read-only file system\n"
    assert client.plain("ls; cat file").output == "file\ntext"


def test_an_open_for_writing_waits_for_a_paused_daemon_and_so_meets_a_remount(lab):
    client = lab.client("client", "4ms")
    client.plain(":>file")
    job = client.start("""cat file; echo ready; read x
        if { exec 3>>file; } 2>/dev/null; then read x; cat file; echo text >&3; else echo refused; fi""", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    client.daemon("pause"), job.tell(), await_rest(job)
    time.sleep(1)  # it used to give up waiting after half a second
    local(f"mount -i -c -o remount,bind,ro {client.mount}")
    job.tell(), client.daemon("resume")
    assert job.finish().output.endswith("refused\n")


def test_a_watch_hears_nothing_of_how_a_job_keeps_its_mount_busy(lab):
    client = lab.client("client")
    program = script_file(lab, f"""import ctypes, os, re
libc = ctypes.CDLL(None)
events = libc.inotify_init()
libc.inotify_add_watch(events, b".", 0xfff)
os.system("{RUN} sh -c 'echo text >below/file'; mkdir end")
heard = b""
while b"end" not in heard:
    heard += os.read(events, 65536)
print(b"ahead" in heard or b"file" in heard)""")
    assert client.plain(f"mkdir below; {PYTHON} {program}").output == "False\n"
