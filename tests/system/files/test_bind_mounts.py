"""The share is the same under any name."""
import subprocess

import pytest
from harness import BIN, PYTHON, local
from harness.rigs.file import RUN, in_own_mounts, script_file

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


@pytest.mark.known_bug("files3")
def test_a_mount_on_which_a_job_has_a_file_open_for_writing_cannot_be_made_read_only(lab):
    compare_across(lab, "mkdir -p $L/alias; mount --bind . $L/alias", "exec 3>$L/alias/file", "mount -o remount,bind,ro $L/alias 2>/dev/null || :",
                   "echo text >&3")


def test_the_kernel_copies_nothing_for_a_job_through_a_mount_that_has_been_made_read_only(lab):
    """The remount succeeds only because of files3."""
    client, mounts = lab.client("client"), f"{lab.scratch}/alias"
    program = script_file(lab, f"""import os
out = os.open("{mounts}/out", os.O_WRONLY)
if os.system("setpriv mount -o remount,bind,ro {mounts}") == 0:
    os.sendfile(out, 0, 0, 3)""")
    job = in_own_mounts(client, f"mkdir {mounts}; echo old >in; : >out; mount --bind . {mounts}; {RUN} {PYTHON} {program} <in", status=None)
    assert "Read-only" in job.errors
