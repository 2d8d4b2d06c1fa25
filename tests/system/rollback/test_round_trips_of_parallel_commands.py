"""Parallel commands share their turns: see journal/turns.md."""
import select
import subprocess
import sys

import pytest
from harness import ROOT, Job, eventually, local
from harness.stale import await_rest, proc_file, processes, supervisor_of

FLOOR = ROOT / "bench/turn_floor.py"
NO_HOLDS = ["clock_keeps_running = false"]


@pytest.mark.parametrize("chaos", ["0", "30"])
def test_guesses_after_output_are_not_asked_again_where_there_are_no_holds(lab, chaos):
    client = lab.client("client", "20ms", settings=NO_HOLDS)
    client.run("for n in $(seq 8); do echo $n >in$n; done")
    job = client.run("for n in $(seq 8); do for _ in 1 2 3; do echo $n; cat in$n >>out$n; done & done; wait", "--chaos", chaos)
    assert sorted(job.output.split()) == client.plain("cat out*").output.split() == sorted("12345678" * 3)
    assert job.stats["rechecks"] == 0


def test_without_holds_a_guess_still_follows_the_line_before_it(lab):
    """The colleague raises a flag while the job's line has not been shown, so the job must find it."""
    client, centre = lab.client("client", "0ms", settings=NO_HOLDS), lab.client("centre")
    client.run("ls -l")
    job = client.start("echo; read; : >mine; echo ready; [ -e flag ] && echo found", stdin=subprocess.PIPE)
    job.read_line(), client.link("--cut-down"), job.tell(), await_rest(job)
    centre.plain(": >flag"), client.link("--heal")
    assert job.finish().output == "ready\nfound\n"


@pytest.mark.parametrize("look", ["[ -e flag ]", "/bin/test -e flag", "[ -e {local} ]", "/bin/test -e {local}"],
                         ids=["guess", "a command's guess", "look", "a command's look"])
def test_so_it_does_in_a_build_that_gives_way_to_a_colleague(lab, look):
    """The wrong guess about the header makes it give way, and the writers make its commands wait for their turn as they start."""
    client, centre, local_flag = lab.client("client", "0ms"), lab.client("centre"), lab.scratch / "flag"
    client.run("echo old >header; cat header; ls -l")
    job = client.start(f"""echo; read; : >first; cat header; read; touch a; touch b; echo ready
                           {look.format(local=local_flag)} && echo found""", stdin=subprocess.PIPE)
    job.read_line(), client.link("--cut"), centre.plain("echo new >header"), job.tell(), await_rest(job), client.link("--heal")
    assert job.read_line().strip() == "new"
    client.link("--cut-down"), job.tell(), await_rest(job)
    centre.plain(f": >flag; : >{local_flag}"), client.link("--heal")
    assert job.finish().output == "ready\nfound\n"


@pytest.mark.parametrize("script, floor", [
    ("for n in 1 2 3; do echo $n; touch $n; done", "3 turns; longest chain 3; fewest 3"),
    ("touch 1 2 3; echo done", "0 turns; longest chain 0; fewest 0"),
    ("for n in 1 2 3; do echo $n; touch $n; done | cat", "0 turns; longest chain 0; fewest 0")])
def test_the_floor_is_worked_out_from_a_trace(tmp_path, script, floor):
    assert floor in local(f"{sys.executable} {FLOOR} -- sh -c '{script}'", tmp_path).output


@pytest.mark.parametrize("size", [400, 1024])
def test_short_lines_run_ahead_as_far_as_an_unread_pipe_is_sure_to_take_them(lab, size):
    client, lines = lab.client("client"), 40_000 // size
    client.run("ls -l")
    job = client.start(f"echo; read; : >first; for n in {{1..{lines}}}; do printf %{size}s; done; : >flag; exec -a past sleep 1h",
                       stdin=subprocess.PIPE)
    job.read_line(), client.link("--cut"), job.tell()
    eventually(lambda: any(proc_file(pid, "cmdline").startswith("past") for pid in processes(job)))
    client.link("--heal"), eventually((client.mount / "flag").exists), job.process.terminate()
    assert job.finish(None).output == " " * size * lines


def test_a_look_after_a_line_is_not_passed_on_an_answer_from_before_it(lab):
    """strace holds the supervisor in its repeat of the first look, while an outsider who has seen no line raises the flag."""
    client, place, trace = lab.client("client"), lab.scratch / "place", lab.scratch / "trace"
    place.mkdir(), client.run("ls -l")
    job = client.start(f"echo; read; : >mine; : >{place}/other; if [ -e {place}/flag ]; then :; fi; echo ready; "
                       f"[ -e {place}/flag ] && echo found || echo missed", stdin=subprocess.PIPE)
    job.read_line(), await_rest(job)
    supervisor = supervisor_of(job)
    tracer = lab.adopt(Job(f"exec strace -f -o {trace} -p {supervisor} -P {place}/flag -e trace=newfstatat "
                           "-e inject=newfstatat:delay_exit=100s 2>&1", place))
    assert "attached" in tracer.read_line()
    client.link("--cut"), job.tell(), await_rest(job), client.link("--heal")
    eventually(lambda: "ENOENT" in trace.read_text())
    (place / "flag").touch()
    assert not select.select([job.process.stdout], [], [], 0)[0]
    tracer.process.kill()
    assert job.finish().output == "ready\nfound\n"
