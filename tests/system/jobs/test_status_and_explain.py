"""What a user is told about a job: `ahead status`, `ahead top`, the stall message, --explain and --trace."""
import json
import os
import pwd
import re
import subprocess

import pytest
from harness import BIN, eventually, local
from harness.stale import HALT, PAUSE, Stale, run_ahead


def test_a_stalled_job_says_why_and_shows_in_status_and_top(lab):
    stale = Stale(lab, f"{PAUSE}; cat header; mkfifo {lab.scratch}/fifo")
    stale.job.expects_outage = False
    eventually(lambda: "ahead: waiting: no answer from the servers" in stale.job.errors)

    status = local(f"{BIN}/ahead status {stale.office.mount}", status=1).output
    assert re.search(r"^link +no answer from the servers", status, re.M)
    assert re.search(r"^job \d+ in /: bash .* cat header", status, re.M)
    assert re.search(r"guesses +[1-9]\d* open", status)
    assert re.search(r"undo .* of 2.0 GiB, with [1-9].* of held output", status)

    top = lab.client("idle").start_plain(f"exec {BIN}/ahead top --every 10ms {stale.office.mount}")
    eventually(lambda: re.match(r"traffic .*B/s\)", top.read_line()))
    stale.heal()


def test_a_stalled_job_says_why_under_wait_too(lab):
    client = lab.client("client")
    job = client.start(f"{PAUSE}; echo saved >file", "--wait", stdin=subprocess.PIPE)
    job.read_line()
    client.link("--cut")
    job.tell()
    eventually(lambda: "ahead: waiting: no answer from the servers" in job.errors)
    client.link("--heal")
    job.finish()


@pytest.mark.parametrize("status", [0, 7])
def test_a_job_that_waits_is_explained_and_keeps_its_status(lab, status):
    job = lab.client("client").start(f"echo saved >file; exit {status}", "--wait", "--explain").finish(status=status)
    assert "for --wait\nahead: (leave out --wait)\n" in job.errors


def test_a_rollback_is_blamed_on_a_file_and_its_writer(lab):
    trace = lab.scratch / "trace.json"
    job = Stale(lab, f"{PAUSE}; cat header header calm", "--explain", "--trace", trace).heal()
    blame = f"was changed by {pwd.getpwuid(os.getuid()).pw_name} (uid {os.getuid()})"
    causes = re.findall(r"^ahead:   (.*)", job.errors, re.M)
    assert set(causes) == {f"header {blame}"} and len(causes) <= job.stats["rollbacks"]
    assert re.search(r"in all, of which the last .* waited for the server", job.errors)

    # The Trace Event Format pairs the two ends of an asynchronous event by these fields.
    events = json.loads(trace.read_text())["traceEvents"]
    begins, ends = ({(event["cat"], event["id"], event["name"]): event for event in events if event["ph"] == phase}
                    for phase in "be")
    assert begins.keys() == ends.keys() and all(0 <= begins[key]["ts"] <= ends[key]["ts"] for key in begins)
    assert {name for _, _, name in begins} == {"command", "saving", "preparing a batch", "batch", "failed batch",
                                               "outside effects", "rollback"}
    assert any(event["args"].get("header") == blame for event in begins.values())


def test_one_command_of_a_job_is_explained_without_what_came_before_it(lab):
    stats, inner = lab.scratch / "inner.json", f"{BIN}/ahead run"
    job = Stale(lab, f"""[ -e guess ] || mkfifo {lab.scratch}/earlier; for n in $(seq 20); do /bin/true; done
        {inner} --explain --stats {stats} -- bash -c '{PAUSE}; cat header; exit 7' || echo status $?
        {inner} --explain -- true 2>{lab.scratch}/later""").heal()
    assert job.output.endswith("status 7\n") and "header was changed" in job.errors and "earlier" not in job.errors
    figures = json.loads(stats.read_text())
    assert figures["rollbacks"] >= 1 and 1 <= figures["processes"] < 20
    later = (lab.scratch / "later").read_text()
    assert " in all" in later and "went back" not in later


def test_a_wait_is_explained_by_its_program_its_file_and_a_remedy(lab):
    office = lab.client("office", "50ms")
    job = office.start(f"ls; {HALT}; : >new; mkfifo '{lab.scratch}/two\nlines'", "--explain", stdin=subprocess.PIPE)
    errors = run_ahead(office, job).finish().errors
    assert f'for mknod on local disk\nahead: (longest in "mkfifo" at "{lab.scratch}/two\\nlines"; outsiders can see /tmp' in errors, errors


@pytest.mark.parametrize("chaos", ["0", "50"])
@pytest.mark.parametrize("signal, status", [("TERM", 7), ("KILL", 137)])
def test_a_signal_for_an_explained_command_of_a_job_reaches_it(lab, signal, status, chaos):
    command = "trap 'exit 7' TERM; : >started; for n in {1..100}; do sleep 0.1; done; echo survived"
    script = f"""{BIN}/ahead run --explain -- bash -c "{command}" &
        until [ -e started ]; do sleep 0.05; done; kill -{signal} $!; wait $! || echo $?"""
    assert lab.client("office").run(f"{{ {script}; }} | cat", "--chaos", chaos).output == f"{status}\n"
