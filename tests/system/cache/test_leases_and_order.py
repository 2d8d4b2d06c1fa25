"""Read leases and the servers' clocks change no answer and hide no edit."""
import contextlib
import os
import socket
import subprocess
import threading
import time
import tomllib

import pytest
from harness import PYTHON, ahead, eventually
from harness.rigs.order import BYSTANDER, TWO_SINGLE_SERVERS, go_as_far_as_it_can, metric, paused_job, skew_clock
from harness.stale import PAUSE


def await_leases(client, script):
    """Returns once the script runs on the mount without a word to the servers."""
    def asks_nothing():
        before = [metric(client.lab, name) for name in ("batches_passed_total", "fetches_total")]
        client.plain(script)
        return before == [metric(client.lab, name) for name in ("batches_passed_total", "fetches_total")]
    eventually(asks_nothing)


def await_end_of_terms(lab):
    """Clients stop renewing their leases ten seconds after their last use."""
    def is_silent():
        before = metric(lab, "lease_renewals_total")
        time.sleep(1.5)
        return metric(lab, "lease_renewals_total") == before
    eventually(is_silent)


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("builder", ["still at work", "idle"])
def test_an_edit_is_newer_than_what_was_built_under_a_lease_whose_term_is_over(lab, builder):
    """An edit waits behind a cut link, while a colleague builds from the old source under a read lease and then goes idle.
    The edit must get a later time than his object, or `make` would never compile it."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(r"mkdir src out; printf 'out/object: src/source\n\tcp src/source out/object\n' >Makefile; echo old >src/source")
    job = paused_job(office, "echo new >src/source", before="cat src/source >/dev/null")
    await_leases(centre, "cat src/source; ls -l . src")
    office.link("--cut"), go_as_far_as_it_can(job)
    assert centre.plain("make -s; cat out/object").output == "old\n"
    if builder == "idle":
        await_end_of_terms(lab)
    office.link("--heal"), job.finish()
    assert centre.plain("cat src/source; make -s; cat out/object").output == "new\nnew\n"


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("outsider", ["still at work", "idle"])
def test_a_batch_is_not_backdated_past_a_read_under_a_lease_whose_term_is_over(lab, outsider):
    """The same for dates: a job and an outsider each raise a flag and then look for the other's, and one must see it."""
    office, centre = lab.client("office"), lab.client("centre")
    theirs = lab.scratch / "theirs"
    centre.plain("mkdir flags")
    job = paused_job(office, f": >flags/mine; if [ -e {theirs} ]; then echo seen; fi", before="ls flags")
    await_leases(centre, "ls flags; [ ! -e flags/mine ]")
    office.link("--cut"), go_as_far_as_it_can(job)
    assert centre.plain(f": >{theirs}; [ -e flags/mine ] || echo first").output == "first\n"
    if outsider == "idle":
        await_end_of_terms(lab)
    office.link("--heal")
    assert job.finish().output == "seen\n"


class SlowAnswers:
    """Stands between a client and one server, and can hold back what that server sends."""

    def __init__(self, client, server):
        self.flows = threading.Event()
        self.flows.set()
        config = client.folder / "client.toml"
        target = tomllib.loads(config.read_text())["servers"][server - 1]
        host, port = target.rsplit(":", 1)
        self._listener = socket.create_server((host, 0))
        threading.Thread(target=self._accept, args=[(host, int(port))], daemon=True).start()
        client.daemon("stop")
        config.write_text(config.read_text().replace(target, f"{host}:{self._listener.getsockname()[1]}"))
        client.daemon("start")

    def _accept(self, target):
        with contextlib.suppress(OSError):
            while True:
                near, far = self._listener.accept()[0], socket.create_connection(target)
                for ends in (near, far, False), (far, near, True):
                    threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    def _pass_on(self, source, sink, may_hold):
        with contextlib.suppress(OSError), source:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                if may_hold:
                    self.flows.wait()
                sink.sendall(data)


@pytest.mark.lab(servers=2, groups=2, leases=True)
@pytest.mark.parametrize("verdicts", ["in order", "overtaking"])
def test_a_file_that_its_own_client_has_moved_is_not_left_under_the_lease_of_its_old_folder(lab, verdicts):
    """A job moves a file, and that verdict waits behind one from another volume. Meanwhile a program on the same client writes
    the file, and its verdict renews the file's lease under the old folder. A read after a colleague's write must not be stale."""
    lab.volume("create", "far", group=2)
    office, centre = lab.client("office", "150ms"), lab.client("centre")
    far = SlowAnswers(office, 2)
    centre.plain("mkdir old new; echo first >old/file; : >new/other; : >far/log")
    job = paused_job(office, "echo moving >>far/log; mv old/file new/file", before="ls -l far old new >/dev/null; mv --version >/dev/null")
    logger = office.start_plain(f"exec 3>>old/file; {PAUSE}; echo second >&3; exec 3>&-", stdin=subprocess.PIPE)
    logger.read_line(), await_leases(office, "cat old/file; ls -l . old new")
    if verdicts == "overtaking":
        far.flows.clear()
    job.tell()
    eventually((centre.mount / "new/file").exists)
    logger.tell(), logger.finish()
    far.flows.set(), job.finish()
    office.plain("cat new/file")
    (centre.mount / "new/file").write_text("third\n")
    assert (office.mount / "new/file").read_text() == "third\n"


@pytest.mark.lab(settings=['lock_lease = "2s"'])
@pytest.mark.parametrize("leases", [pytest.param(leases, marks=pytest.mark.lab(leases=leases)) for leases in (False, True)])
def test_a_job_that_has_lost_its_lock_shows_nothing_that_it_reads_afterwards(lab, leases):
    """A job holds a lock, is cut off for longer than `lock_lease`, and comes back. Only a batch tells it that it has been fenced,
    so it must not go on reading under leases what the lock should have kept whole."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir books; echo 100 >books/debit; echo 100 >books/credit; : >lock")
    job = paused_job(office, "read credit <books/credit; echo $debit $credit", before="exec 3<lock; flock 3; read debit <books/debit")
    office.link("--cut")
    centre.plain("flock lock -c 'echo 200 >books/debit; echo 200 >books/credit'")
    office.link("--heal")
    office.plain("for i in $(seq 25); do cat books/*; sleep 0.1; done")
    job.tell()
    assert job.finish(None).output == ""


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("skew", [0, -2])
def test_a_volume_whose_sequencers_clock_is_behind_hides_no_edit(lab, skew):
    """The source is in a volume whose sequencer's clock is 2 s behind that of the root volume, from which clients take all
    times. It must not take the edit's time to be in the future, and set it back."""
    lab.volume("create", "src", group=2), skew_clock(lab, 2, skew)
    office = lab.client("office")
    office.plain(r"printf 'object: src/source\n\tcp src/source object\n' >Makefile; echo old >src/source; make")
    assert office.plain("sleep 0.1; echo new >src/source; make -s; cat object").output == "new\n"


@TWO_SINGLE_SERVERS
def test_a_volume_whose_sequencers_clock_is_ahead_hides_no_edit(lab):
    """Here it is the object that is in that volume. Restamped by that clock, it would be newer than the next edit."""
    lab.volume("create", "out", group=2), skew_clock(lab, 2, 60)
    office, centre = lab.client("office"), lab.client("centre")
    office.plain(r"printf 'out/object: source\n\tcp source out/object\n' >Makefile; echo old >source")
    centre.plain("[ ! -e out/object ]")
    assert office.plain("make -s; sleep 0.1; echo new >source; make -s; cat out/object").output == "new\n"


@TWO_SINGLE_SERVERS
def test_a_server_that_starts_while_the_root_volume_is_down_hides_no_edit(lab):
    """Its clock is ahead, and it has nobody to ask for the share's time. An object that has waited for it is restamped."""
    lab.volume("create", "work", group=2)
    office = lab.client("office")
    office.plain("echo old >work/source")
    job = paused_job(office, "echo old >object", before="cd work; ls >/dev/null")
    lab.server("all", "kill"), go_as_far_as_it_can(job)
    (lab.folder / "server-2/data/vouch").touch()
    skew_clock(lab, 2, 600)
    job.finish()
    lab.server(1, "start")
    assert office.plain("cd work; sleep 1; echo new >source; [ source -nt object ] || echo hidden").output == ""


@TWO_SINGLE_SERVERS
def test_a_step_of_the_root_volumes_clock_hides_no_edit(lab):
    """The client hears of the step before the source's server does. A pause stands in for the 0.1 s that this can take."""
    lab.volume("create", "src", group=2), skew_clock(lab, 1, 0)
    office = lab.client("office")
    office.plain("echo old >src/source")
    job = paused_job(office, "echo new >src/source", before="cat src/source >/dev/null")
    lab.server(2, "pause")
    os.symlink("600", lab.scratch / "step"), os.replace(lab.scratch / "step", lab.scratch / "skew-1")
    eventually(lambda: int(office.plain("rm -f object; : >object; stat -c %Y object").output) > time.time() + 300)
    go_as_far_as_it_can(job)
    lab.server(2, "resume"), job.finish()
    assert office.plain("[ src/source -nt object ] || echo hidden").output == ""


@TWO_SINGLE_SERVERS
@pytest.mark.known_bug("serverb4", controls=["the next edit"])
@pytest.mark.parametrize("which", ["that edit", "the next edit"])
def test_a_step_of_the_clock_that_neither_an_editor_nor_its_volume_has_heard_of_hides_no_edit(lab, which):
    """Pauses stand in for the 0.1 s that the news can take."""
    lab.volume("create", "src", group=2), skew_clock(lab, 1, 0)
    builder, editor = lab.client("builder"), lab.client("editor")
    edit = paused_job(editor, "echo new >&3; exec 3>&-", before="exec 3>src/source; echo old >&3; sync src/source", plain=True)
    lab.server(2, "pause"), editor.daemon("pause")
    started = time.time()
    os.symlink("600", lab.scratch / "step"), os.replace(lab.scratch / "step", lab.scratch / "skew-1")
    eventually(lambda: int(builder.plain("rm -f object; : >object; stat -c %Y object").output) > time.time() + 300)
    lab.server(1, "pause"), lab.server(2, "resume"), editor.daemon("resume")
    edit.tell(), edit.finish(timeout=30)
    lab.server(1, "resume")
    assert builder.plain("cat src/source").output == "old\nnew\n"
    assert started - 1 <= int(builder.plain("stat -c %Y src/source").output)
    if which == "that edit":
        builder.plain("[ src/source -nt object ]")
    eventually(lambda: editor.plain("touch src/source; [ src/source -nt object ] || echo hidden").output == "")


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("skew", [0, -2])
def test_a_volume_whose_sequencers_clock_is_behind_rolls_nobody_back(lab, skew):
    """Nor may it restamp every change, which would roll back a process that has only its own file."""
    lab.volume("create", "work", group=2), skew_clock(lab, 2, skew)
    job = paused_job(lab.client("office", "20ms"), f"{PYTHON} {BYSTANDER} notes", before="cd work; echo calm >calm; : >notes; sleep 1")
    job.tell(), job.finish()
    assert (job.output, job.stats["processes_rolled_back"]) == ("bystander started\nbystander calm\n", 0)


def test_a_clock_that_is_wrong_for_a_while_deletes_no_snapshot(lab):
    ahead(f"snapshot create {lab.folder} / tapeout --keep-for 30d")
    skew_clock(lab, 1, 31 * 86400), time.sleep(3)
    (lab.folder / "server-1/environment").unlink(), lab.server(1, "kill"), lab.server(1, "start")
    assert "tapeout" in ahead(f"snapshot list {lab.folder} /").output
