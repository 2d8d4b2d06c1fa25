"""The servers store each file's last close, and the writer's client repeats it until they have. See journal/stored-closes.md."""
import itertools
import subprocess

import pytest
from harness.job import eventually


@pytest.fixture
def clients(lab):
    clients = {name: lab.client(name) for name in ["watcher", "writer"]}
    clients["watcher"].plain("mkdir inbox elsewhere")
    return clients


def start_watcher(client, folders="inbox"):
    """Returns the events, without end."""
    watcher = client.start_plain(f"exec inotifywait -m -e create,close_write --format '%e %f' {folders} 2>&1")
    assert "Watches established.\n" in iter(watcher.read_line, "")
    return (line.replace(",CLOSE", "").strip() for line in iter(watcher.read_line, ""))


def closes_before(events, last):
    """The files that are heard closed before `last` is."""
    closes = (event.split()[1] for event in events if event.startswith("CLOSE_WRITE"))
    before = []
    for name in closes:
        if name == last:
            return before
        before.append(name)
    pytest.fail(f"the watcher ended before {last} was closed")


def start_writer(client):
    writer = client.start_plain("exec 3>inbox/file; echo text >&3; sync inbox/file; echo; read", stdin=subprocess.PIPE)
    writer.read_line()
    return writer


def cut_off(lab, client):
    """With no connection left, nothing is delivered when the link heals."""
    lab.server(1, "stop"), client.link("--cut"), lab.server(1, "start")


@pytest.mark.parametrize("away", ["watcher", "writer"])
def test_a_close_is_heard_after_an_outage(lab, clients, away):
    events, writer = start_watcher(clients["watcher"]), start_writer(clients["writer"])
    cut_off(lab, clients[away])
    if away == "watcher":
        clients["writer"].plain("stat -f .")
    writer.tell(), writer.finish(), lab.client("later").plain("sleep 1")
    clients[away].link("--heal")
    assert "CLOSE_WRITE file" in events


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_the_next_daemon_reports_a_close_that_the_servers_have_not_confirmed(lab, clients, ending):
    events, writer = start_watcher(clients["watcher"]), start_writer(clients["writer"])
    cut_off(lab, clients["writer"])
    writer.tell(), writer.finish()
    eventually(lambda: any(notes.stat().st_size for notes in (lab.folder / "writer" / "state").glob("closes-*")))
    clients["writer"].daemon(ending), clients["writer"].link("--heal"), clients["writer"].daemon("start")
    assert "CLOSE_WRITE file" in events


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_jobs_close_just_before_its_daemon_ends_is_heard_but_not_a_file_that_stays_open(lab, clients, ending):
    events = start_watcher(clients["watcher"])
    job = clients["writer"].start("exec 3>inbox/open; echo one >&3; echo two >inbox/closed; echo; read", stdin=subprocess.PIPE)
    job.read_line()
    clients["writer"].daemon(ending), clients["writer"].daemon("start")
    assert closes_before(events, "closed") == []
    clients["writer"].plain("echo >inbox/later")
    assert "open" not in closes_before(events, "later")
    job.tell(), job.finish()
    assert "CLOSE_WRITE open" in events


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_file_that_a_plain_program_could_not_finish_is_not_heard_as_closed(lab, clients, ending):
    events, writer = start_watcher(clients["watcher"]), start_writer(clients["writer"])
    clients["writer"].daemon(ending), clients["writer"].daemon("start")
    clients["writer"].plain("echo >inbox/later")
    assert closes_before(events, "later") == []
    writer.kill()


def test_a_watcher_that_returns_hears_only_the_closes_that_it_has_missed(lab, clients):
    clients["writer"].plain("echo >inbox/older")
    events = start_watcher(clients["watcher"])
    for client, name in [("watcher", "own"), ("writer", "heard")]:
        clients[client].plain(f"echo >inbox/{name}")
        assert closes_before(events, name) == []
    cut_off(lab, clients["watcher"])
    writer = start_writer(clients["writer"])
    witness = start_watcher(lab.client("witness"), "inbox elsewhere")
    clients["writer"].plain("echo >elsewhere/moved"), closes_before(witness, "moved")
    clients["writer"].plain("mv elsewhere/moved inbox; echo >inbox/missed; echo >inbox/last"), closes_before(witness, "last")
    clients["watcher"].link("--heal")
    heard = list(itertools.takewhile(lambda event: event != "CLOSE_WRITE last", events))
    assert [event for event in heard if event.startswith("CLOSE")] == ["CLOSE_WRITE missed"]
    assert heard.index("CREATE missed") < heard.index("CLOSE_WRITE missed")
    writer.tell(), writer.finish()
    assert closes_before(events, "file") == []
