"""The mount among other mounts, and paths that cross between them."""
import contextlib
import os
import signal
import subprocess
import threading
import time

import pytest
from harness import BIN, Job, eventually, local
from harness.controls import trigger
from harness.rigs.operator import ends_within

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts file systems")


@trigger("below a read-only folder")
def test_a_plain_program_does_not_write_beneath_the_mount_of_a_stopped_daemon(lab, case):
    """The daemon is stopped under a job, where its mount point cannot be swapped. A write that succeeds afterwards is on the
    share."""
    office = lab.client("office")
    top = office.folder
    if case != "control" and local(f"chattr +i {top}", status=None).status != 0:
        pytest.skip("needs root, and a file system with that attribute")
    try:
        office.daemon("kill"), office.daemon("start")  # so a dead mount can be replaced
        script = f"echo ready; read; echo result >{office.mount}/new; echo $?"
        job = office.start(f"cd /; {BIN}/ahead run --wait -- bash -c '{script}'", stdin=subprocess.PIPE)
        job.read_line(), office.daemon("stop"), job.tell()
        status = job.read_line()
        office.daemon("start"), job.finish(None)
        assert status != "0\n" or office.plain("cat new", None).output == "result\n"
    finally:
        local(f"chattr -i {top}", status=None)


@needs_root
@pytest.mark.parametrize("old_mount", ["still_in_use", "control"])
def test_a_daemon_unmounts_only_its_own_mount(lab, old_mount):
    """An operator detaches a busy mount with `umount -l`, and mounts something else in its place. That outlasts the first
    daemon."""
    ann = lab.client("ann")
    if old_mount == "still_in_use":
        ann.start_plain("exec sleep 100")
    subprocess.run(f"umount -l {ann.mount} && mount -t tmpfs other {ann.mount}", shell=True, check=True)
    try:
        (ann.mount / "work").write_text("mine")
        with contextlib.suppress(ProcessLookupError):
            os.kill(ann.pid, signal.SIGTERM)
        eventually(lambda: local(f"ps -o state= -p {ann.pid}", status=None).output in ("", "Z\n"))
        assert os.listdir(ann.mount) == ["work"], lab.logs()["ann"]
    finally:
        subprocess.run(["umount", ann.mount], capture_output=True)


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("case", ["cp into a replaced folder", "mkdir in a new folder", "control"])
def test_a_path_through_a_local_symlink_is_never_stale(lab, case):
    """~/work is a local symlink to SHARE/home/alice, and its own path has those names in it too. A colleague replaces that
    folder while this client is stopped. Calls through the link find the new one."""
    office, centre = lab.client("office", rtt="10ms"), lab.client("centre")
    centre.plain("mkdir -p home/alice")
    home = lab.scratch / ("home/alice" if case != "control" else "other")
    local(
        f"mkdir -p {home}; cd {home}; echo text >report; ln -s {office.mount}/home/alice work; ln -s {office.mount}/home/sim"
        " latest"
    )
    office.plain("ls -l home home/alice"), office.daemon("stop")
    centre.plain("mv home/alice home/archive; mkdir home/alice home/sim")
    office.daemon("start")
    if case != "mkdir in a new folder":
        local(f"cp {home}/report {home}/work")
        assert centre.plain("find home -name report").output == "home/alice/report\n"
    if case != "cp into a replaced folder":
        local(f"for _ in 1 2 3; do mkdir {home}/latest/{'sim' if case != 'control' else 'out'} && exit; sleep 1; done; exit 1")


def two_clients(lab):
    mine, colleague = lab.client("mine", "300ms"), lab.client("colleague")
    colleague.plain("mkdir -p project/top/build; cp /bin/sleep project/top/tool")
    return mine, colleague


def look_after(event, mine, colleague, path):
    """One `stat` of that path, just after a colleague has let the group write to `project`."""
    os.stat(mine.mount / path)
    mine.link("--cut")  # so that no news of the change comes first
    if event == "chmod":
        os.chmod(colleague.mount / "project", 0o775)
    healer = threading.Timer(2, mine.link, ["--heal"])
    healer.start(), os.stat(mine.mount / path), healer.join()


@pytest.mark.lab(leases=False)
@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a tmpfs")
@pytest.mark.parametrize("event", ["chmod", "control"])
def test_a_mount_on_a_folder_of_the_share_stays(lab, event):
    """P1, P53: a wrong guess leaves no trace.

    A sandbox has a tmpfs on project/top/build. A colleague runs `chmod g+w project`, and within half a round trip somebody
    here looks at that path. The tmpfs is unmounted, in every namespace. Its files are gone, and later ones go to the share.

    Walk::start_again() answers the last LOOKUP with ESTALE, so that the kernel walks again. The kernel was revalidating a name
    that it knows, so it calls d_invalidate(), which unhooks the name and detaches whatever is mounted on it or below it."""
    mine, colleague = two_clients(lab)
    build = mine.mount / "project/top/build"
    holder = lab.adopt(Job(f"exec unshare --mount --propagation private sh -ec 'mount -t tmpfs none {build}; "
                           f"echo local >{build}/object; echo ready; exec sleep 100'", lab.scratch))
    assert holder.read_line() == "ready\n", holder.errors
    look_after(event, mine, colleague, "project/top/build")
    assert os.listdir(f"/proc/{holder.process.pid}/root{build}") == ["object"]


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("event", ["chmod", "control"])
def test_a_running_program_is_not_called_deleted(lab, event):
    """The same wrong guess leaves /proc/PID/exe saying "tool (deleted)" for good, on a workstation's mount."""
    mine, colleague = two_clients(lab)
    tool = mine.start_plain("exec project/top/tool 100")

    def own_file():
        return os.readlink(f"/proc/{tool.process.pid}/exe")
    eventually(lambda: own_file().endswith("tool"))
    look_after(event, mine, colleague, "project/top/tool")
    os.stat(mine.mount / "project/top/tool"), time.sleep(2)
    assert own_file() == str(mine.mount / "project/top/tool")


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("event", ["chmod", "control"])
def test_getcwd_does_not_fail_meanwhile(lab, event):
    """And until the kernel's second walk has ended, `getcwd` gives ENOENT to everybody who works in that folder."""
    mine, colleague = two_clients(lab)
    asker = mine.start_plain(
        """perl -e '$| = 1; print "ready\\n"; until (select $input = chr(1), undef, undef, 0.01) {
        $failed++ if syscall(79, $path = chr(0) x 999, 999) < 0 } print $failed + 0'""",
        cwd="project/top/build",
        stdin=subprocess.PIPE,
    )
    asker.read_line()
    look_after(event, mine, colleague, "project/top/build")
    asker.tell()
    assert asker.finish().output == "0"


@pytest.mark.lab(leases=False)
@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a tmpfs")
@pytest.mark.parametrize("folder", ["mounted_on", "control"])
def test_a_path_through_a_mount_inside_the_share_is_never_stale(lab, folder):
    """P38: a call that takes a path is never stale.

    Something is mounted on a/inner. A colleague renames `a`. After that has returned, a/inner/file is still found here.

    call_goes_on() leaves the guesses about `a` and `inner` open, since another name follows. But the kernel crosses to the other
    file system, and sends no further request that could confirm them."""
    mine, colleague = lab.client("mine", "300ms"), lab.client("colleague")
    colleague.plain("mkdir -p a/inner; touch a/inner/file")
    inner = mine.mount / "a/inner"
    mount = f"mount -t tmpfs none {inner}; touch {inner}/file;" if folder == "mounted_on" else ""
    look = f"test -e {inner}/file && echo found || echo gone"
    asker = lab.adopt(Job(f"exec unshare --mount --propagation private sh -ec '{mount} {look}; read _; {look}'", lab.scratch,
                          stdin=subprocess.PIPE))
    assert asker.read_line() == "found\n", asker.errors
    mine.link("--cut")  # so that no news of the move comes first
    os.rename(colleague.mount / "a", colleague.mount / "b")
    asker.tell(), ends_within(asker, 5), mine.link("--heal")
    assert asker.finish().output == "gone\n"
