"""`ahead volume rename` and `ahead volume delete`."""
import itertools
import os
import re
import signal

import pytest
from harness import BIN, Lab, ahead, eventually, local

pytestmark = pytest.mark.lab(servers=2, groups=2)


def test_a_renamed_volume_keeps_its_number_its_snapshots_and_the_volumes_in_it(lab):
    client = lab.client("client")
    lab.volume("create", "chip", 2), lab.volume("create", "chip/runs", 1)
    client.plain("echo design >chip/runs/f; touch chip/old taken; mkdir elsewhere")
    ahead(f"snapshot create {lab.folder} chip then")
    ahead(f"backup {lab.folder} weekly", lab.scratch)
    local("mkfifo go", lab.scratch)
    inside = client.start(f"cat f; read <{lab.scratch}/go; echo more >>f; /bin/pwd -P", cwd="chip/runs")
    inside.read_line()
    for words, complaint in [("chip taken", "exists"), ("chip elsewhere/chip", "stays in its folder"), ("/ x", "no name"),
                             ("elsewhere x", "not the root of a volume"), ("chip .snapshot", "for snapshots")]:
        assert complaint in lab.volume("rename", words, status=1).errors

    lab.volume("rename", "chip cpu")
    local("echo >go", lab.scratch)
    assert inside.finish().output.endswith("/cpu/runs\n")
    assert {path: (one["volume"], one["state"]) for path, one in lab.volumes().items()} == \
        {"/": (0, "served"), "/cpu": (1, "served"), "/cpu/runs": (2, "served")}
    assert client.plain("ls . cpu/.snapshot/then | xargs; cat cpu/runs/f").output == \
        ".: cpu elsewhere taken cpu/.snapshot/then: old\ndesign\nmore\n"
    ahead(f"fsck {lab.folder}")
    ahead(f"backup {lab.folder} daily --since weekly", lab.scratch)
    ahead(f"backup {lab.folder} weekly", lab.scratch)
    with Lab() as new:
        ahead(f"restore {new.folder} daily", lab.scratch)
        assert new.client("client").plain("cat cpu/runs/f").output == "design\nmore\n"


@pytest.mark.parametrize("change, folder", [("rename chip cpu", "chip"), ("rename chip cpu", "chip/runs"),
                                            ("delete chip/runs --destroy", "chip/runs")])
def test_a_job_that_guesses_the_former_name_is_rolled_back(lab, change, folder):
    """The volume confirms such a guess without asking the one that holds its name."""
    client = lab.client("client", user="0:0")
    lab.volume("create", "chip", 2), lab.volume("create", "chip/runs", 2)
    local("mkfifo go", lab.scratch)
    write = f"echo late >{client.mount}/{folder}/f"
    job = client.start(f"{write}; echo ready; read <{lab.scratch}/go; if {write}; then echo written; else echo gone; fi")
    job.read_line()
    client.link("--cut")
    lab.volume(*change.split(" ", 1))
    local("echo >go", lab.scratch)
    client.link("--heal")
    assert job.finish().output.endswith("gone\n")


def test_jobs_in_a_renamed_volume_do_without_the_first_group_again(lab):
    client = lab.client("client")
    lab.volume("create", "chip", 2)
    lab.volume("rename", "chip cpu")
    local("mkfifo go", lab.scratch)
    write = f"echo text >>{client.mount}/cpu/f"
    job = client.start(f"{write}; echo ready; read <{lab.scratch}/go; {write}", cwd="cpu")
    job.read_line()
    lab.server(1, "kill")
    local("echo >go", lab.scratch)
    job.finish()


def test_a_volume_is_deleted_only_on_purpose_and_its_number_is_never_used_again(lab):
    root, ann = lab.client("root", user="0:0"), lab.client("ann", user="7001:7001")
    root.plain("chmod 755 .; mkdir projects")
    lab.volume("create", "projects/chip", 2), lab.volume("create", "projects/chip/runs", 1)
    assert "lies in it" in lab.volume("delete", "projects/chip --destroy", status=1).errors
    assert "root volume" in lab.volume("delete", "/ --destroy", status=1).errors
    lab.volume("delete", "projects/chip/runs")
    ahead(f"snapshot create {lab.folder} projects/chip then")
    assert "has snapshots" in lab.volume("delete", "projects/chip", status=1).errors
    ann.plain(f"mkdir -p a/b; echo design >a/b/f; {BIN}/ahead clone a twin", cwd="projects/chip")
    assert "has files" in lab.volume("delete", "projects/chip", status=1).errors
    ahead(f"snapshot schedule {lab.folder} projects/chip hourly --every 1h --keep 2")
    ahead(f"snapshot create {lab.folder} / before")
    ahead(f"backup {lab.folder} weekly", lab.scratch)
    local("mkfifo 0 1", lab.scratch)
    insiders = [start(f"cat f; read <{lab.scratch}/{fifo}; cat f || echo new >g || echo shut out", cwd="projects/chip/a/b")
                for fifo, start in enumerate([ann.start, ann.start_plain])]
    for insider in insiders:
        insider.read_line()

    lab.volume("delete", "projects/chip --destroy")
    local("echo >0; echo >1", lab.scratch)
    assert all(insider.finish().output.endswith("shut out\n") for insider in insiders)
    assert list(lab.volumes()) == ["/"]
    assert root.plain("mv projects old; chmod 700 old; stat -c %h old; ls old").output == "2\n"
    assert "/projects/chip" in ahead(f"backup {lab.folder} weekly --snapshot before", lab.scratch).errors
    kept, = lab.scratch.glob("weekly.older-*")
    root.plain("mkdir projects")
    ahead(f"restore {lab.folder} {kept} --volume projects/chip")
    assert lab.volumes()["/projects/chip"]["volume"] == 3
    assert ann.run("cat projects/chip/twin/b/f").output == "design\n"
    ahead(f"fsck {lab.folder}")
    lab.volume("delete", "projects/chip --destroy")
    ahead(f"group remove {lab.folder} 2")
    ahead(f"cluster status {lab.folder}")


@pytest.mark.lab(servers=1, groups=1)
@pytest.mark.parametrize("kept", [[], ["chip"]])
def test_a_restored_share_does_not_use_a_deleted_volumes_number_again(lab, kept):
    for name in *kept, "gone":
        lab.volume("create", name)
    lab.volume("delete", "gone")
    ahead(f"backup {lab.folder} first", lab.scratch)
    with Lab() as second, Lab() as third:
        ahead(f"restore {second.folder} first", lab.scratch)
        ahead(f"backup {second.folder} second", lab.scratch)
        ahead(f"restore {third.folder} second", lab.scratch)
        assert f"is volume {len(kept) + 2}," in third.volume("create", "secret").output
        assert third.client("client").plain("touch secret/f; ls").output.split() == [*kept, "secret"]


def test_a_lost_volume_can_be_given_up(lab):
    lab.volume("create", "chip", 2)
    lab.server(2, "wipe")
    (lab.folder / "server-2/data/found").touch()
    lab.server(2, "start")
    eventually(lambda: "lost" in lab.volumes()["/chip"]["state"])
    assert "is lost" in lab.volume("delete", "chip", status=1).errors
    lab.volume("delete", "chip --destroy")
    assert lab.client("client").plain("ls").output == ""
    ahead(f"cluster status {lab.folder}")


def killed_at(lab, connection, words):
    """Each step of these commands begins with a connection. Returns whether the command got as far as that one."""
    kill = f"strace -f -o /dev/null -e trace=connect -e inject=connect:signal=KILL:when={connection}"
    return local(f"{kill} {BIN}/ahead volume {words.replace(' ', f' {lab.folder} ', 1)}", status=None).status != 0


@pytest.mark.unsanitized
@pytest.mark.lab(servers=1, groups=1, seconds=115)
def test_a_renaming_that_is_killed_at_any_step_can_be_finished_or_given_up(lab):
    client = lab.client("client")
    lab.volume("create", "a"), lab.volume("create", "a/in")
    for connection in itertools.count(1):
        if not killed_at(lab, connection, "rename a b") or ahead(f"snapshot list {lab.folder} b", status=None).status == 0:
            break
        lab.volume("create", "a", status=1)
        name = "ab"[connection % 2]
        lab.volume("rename", f"a {name}")
        assert client.run(f"echo x >>{client.mount}/{name}/in/f; ls").output == f"{name}\n"
        lab.volume("rename", f"{name} a")
    assert connection > 8
    eventually(lambda: sorted(lab.volumes()) == ["/", "/b", "/b/in"])
    ahead(f"fsck {lab.folder}")


@pytest.mark.unsanitized
@pytest.mark.lab(servers=1, groups=1, settings=["threads = 1"], seconds=115)
@pytest.mark.parametrize("first", [4, 5, 6])
def test_a_deletion_that_is_killed_at_any_step_can_be_finished(lab, first):
    client = lab.client("client")
    outcomes = set()
    for connection in itertools.count(first, 3):
        number = re.search(r"volume (\d+)", lab.volume("create", "a").output)[1]
        client.plain("mkdir a/d; touch a/d/f")
        if not killed_at(lab, connection, "delete a --destroy"):
            break
        has_successor = "is volume" in lab.volume("create", "a", status=None).output
        if f"Volume {number}," not in lab.volume("delete", "a --destroy").output:
            break  # it was killed after its last change
        if has_successor:
            lab.volume("delete", "a")
        outcomes.add(has_successor)
        assert list(lab.volumes()) == ["/"] and client.plain("ls").output == ""
    assert outcomes == {False, True} and list(lab.volumes()) == ["/"]
    ahead(f"fsck {lab.folder}")


@pytest.mark.unsanitized
@pytest.mark.lab(servers=1, groups=1, seconds=115)
@pytest.mark.parametrize("first", [16, 17, 18, 19])
def test_a_stalled_renaming_changes_nothing_once_another_administrator_has_given_it_up(lab, first):
    client = lab.client("client")
    lab.volume("create", "a")
    local(f"mkdir copy; ln -s {lab.folder}/* copy", lab.scratch)
    overtaken = 0
    for message in itertools.count(first, 4):
        log = lab.scratch / f"log-{message}"
        log.touch()
        stop = f"strace -o {log} -e trace=sendto -e inject=sendto:signal=STOP:when={message}"
        stalled = client.start_plain(f"{stop} {BIN}/ahead volume rename {lab.scratch}/copy a b")
        eventually(lambda: stalled.process.poll() is not None or "stopped by SIGSTOP" in log.read_text())
        if lab.volume("rename", "a a", status=None).status != 0:
            break  # it has finished
        os.killpg(stalled.process.pid, signal.SIGCONT)
        name = "b" if stalled.finish(None).status == 0 else "a"
        assert client.run("ls").output == f"{name}\n"
        assert name == "b" or "somebody else has changed" in stalled.errors
        overtaken += name == "a"
        lab.volume("rename", f"{name} a")
    assert overtaken > 0 and client.run("ls").output == "b\n"


@pytest.mark.unsanitized
@pytest.mark.lab(servers=1, groups=1, settings=["threads = 1"], seconds=115)
def test_a_file_that_root_adds_while_a_volume_is_deleted_as_empty_is_kept(lab):
    root = lab.client("root", user="0:0")
    lab.volume("create", "a --owner 7001:7001 --mode 2770")
    for connection in itertools.count(6):
        log = lab.scratch / f"log-{connection}"
        log.touch()
        stop = f"strace -o {log} -e trace=connect -e inject=connect:signal=STOP:when={connection}"
        deletion = root.start_plain(f"{stop} {BIN}/ahead volume delete {lab.folder} a")
        eventually(lambda: "stopped by SIGSTOP" in log.read_text())
        is_saved = root.run("echo design >a/f", status=None).status == 0
        os.killpg(deletion.process.pid, signal.SIGCONT)
        if not is_saved:
            break
        assert "has files" in deletion.finish(1).errors
        assert root.run("cat a/f; rm a/f; stat -c '%u %a' a").output == "design\n7001 2770\n"
        assert lab.volumes()["/a"]["volume"] == 1
    deletion.finish()
    assert connection > 8 and list(lab.volumes()) == ["/"]
    ahead(f"fsck {lab.folder}")
