"""The recipes of docs/use/all-day.md: one shell from morning to night, and a wrapper for farm jobs."""
import os
import re
import socket
import subprocess

import pytest
from harness import BIN, PROGRAMS, eventually, local
from harness.stale import proc_file
from harness.terminal import Terminal


@pytest.fixture
def shell(lab):
    (link := lab.scratch / "ahead-shell-bash").symlink_to(BIN / "ahead")
    return link


@pytest.mark.parametrize("chaos", ["0", "50"])
def test_a_job_starts_in_a_local_folder(lab, chaos):
    office = lab.client("office", rtt="10ms")
    script = f"echo one >note; cp note {office.mount}; pwd -P; cd {office.mount}; cat note; cp note $OLDPWD/copy"
    assert local(f"{BIN}/ahead run --chaos {chaos} -- bash -ec '{script}'", lab.scratch).output == f"{lab.scratch}\none\n"
    assert (lab.scratch / "copy").read_text() == office.plain("cat note").output == "one\n"


def test_a_link_is_a_login_shell_whose_folder_a_terminal_can_find(lab, shell):
    office = lab.client("office", rtt="10ms")
    (lab.scratch / ".bash_profile").write_text("PS1='in $SHELL below $(cat /proc/$PPID/comm)> '")
    terminal = Terminal(["/bin/bash", "-c", f"exec -a -ahead-shell-bash {shell}"], lab.scratch, {"HOME": str(lab.scratch)})
    terminal.expect("in /bin/bash below ahead-job> ")

    def is_shown(folder):  # as tmux finds pane_current_path
        return os.readlink(f"/proc/{os.tcgetpgrp(terminal.master)}/cwd") == str(folder)
    terminal.type(f"mkdir {office.mount}/new; cd {office.mount}/new\n")
    eventually(lambda: is_shown(office.mount / "new"))
    office.daemon("stop"), office.daemon("start")
    eventually(lambda: is_shown(office.mount / "new"))
    terminal.type("cd /usr\n")
    eventually(lambda: is_shown("/usr"))
    terminal.type("exit 7\n", "logout")
    assert os.waitstatus_to_exitcode(os.waitpid(terminal.pid, 0)[1]) == 7


def test_tmux_finds_the_folder_of_a_pane(lab):
    office, tmux = lab.client("office"), f"tmux -S {lab.scratch}/tmux -f {lab.scratch}/tmux.conf"
    (lab.scratch / "tmux.conf").write_text(f'set -g default-command "{BIN}/ahead shell"')
    local(f"SHELL=/bin/bash {tmux} new -d; {tmux} send 'mkdir {office.mount}/new; cd {office.mount}/new' Enter", lab.scratch)
    try:
        eventually(lambda: local(tmux + " display -p '#{pane_current_path}'").output == f"{office.mount}/new\n")
    finally:
        local(f"{tmux} kill-server")


def test_it_runs_the_commands_of_ssh_and_the_scripts_of_a_farm_with_or_without_a_client(lab, shell):
    office, script = lab.client("office"), lab.scratch / "batch"
    script.write_text(f'#!{shell}\n#SBATCH -n 1\necho "$1"; cat - /proc/$PPID/comm; exit 3\n'), script.chmod(0o755)
    for parent in "ahead-job", "bash":
        assert local("echo input | ./batch 'a b'", lab.scratch, 3).output == f"a b\ninput\n{parent}\n"
        done = local(f"{shell} -c 'cat /proc/$PPID/comm'; :", lab.scratch)
        assert (done.output, done.errors) == (parent + "\n", "")
        office.daemon("kill")


@pytest.mark.parametrize("way", ["file", "network", "shell", "none"])
def test_tmpdir_outlives_a_job_whose_environment_may_have_been_passed_on(lab, way):
    office = lab.client("office")
    with socket.create_server(("127.0.0.1", 0)) as scheduler:
        step = {"file": "export -p >exported", "network": f"env >/dev/tcp/127.0.0.1/{scheduler.getsockname()[1]}"}.get(way, ":")
        job = office.plain(f"{BIN}/ahead {'shell' if way == 'shell' else 'run'} -- bash -c '{step}; echo $TMPDIR $PPID'",
                           env={"TMPDIR": lab.scratch})
    folder, supervisor = job.output.split()
    eventually(lambda: not proc_file(int(supervisor), "cmdline"))
    assert local("rm $(mktemp)", env={"TMPDIR": folder}, status=None).status == (way == "none")
    # As on another machine, where there is no such folder.
    assert office.run("mktemp", env={"TMPDIR": folder}).output.startswith(f"{lab.scratch}/")


@pytest.mark.parametrize("flags", ["-fsanitize=address", "-fsanitize=leak"])
def test_a_sanitized_program_passes_unless_it_leaks(lab, flags):
    office = lab.client("office")
    source = "void* volatile kept; int main(int n) { while (--n) for (int i = 0; i < 9; i++) kept = __builtin_malloc(77); }"
    office.plain(f"echo '{source}' | gcc {flags} -xc - -o program")
    office.run("unset ASAN_OPTIONS LSAN_OPTIONS; ./program")
    assert "detected memory leaks" in office.run("unset ASAN_OPTIONS LSAN_OPTIONS; ! ./program leak").errors


@pytest.mark.parametrize("chaos", ["0", "50"])
@pytest.mark.parametrize("words", ["data", "data direct", "$SCRATCH/data"])
def test_asynchronous_writes_are_saved_once_they_have_completed(lab, words, chaos):
    office, centre = lab.client("office", rtt="100ms"), lab.client("centre")
    local(f"gcc {PROGRAMS}/async_io.c -o async_io", lab.scratch)
    job = office.start(f"$SCRATCH/async_io {words}", "--chaos", chaos, env={"SCRATCH": lab.scratch}, stdin=subprocess.PIPE)
    assert job.read_line() == "done\n", job.errors
    assert ((lab.scratch if "/" in words else centre.mount) / "data").read_text() == "z" * 4 * 4096
    job.tell(), job.finish()


@pytest.mark.unsanitized
def test_a_shell_keeps_nothing_of_the_commands_that_it_has_run(lab):
    commands = "echo $i >f$i; mv f$i $TMPDIR; cat $TMPDIR/f$i | sort >last; rm $TMPDIR/f$i"
    job = lab.client("office").start(f"while read; do for i in $(seq $REPLY); do {commands}; done; echo $PPID; done",
                                     stdin=subprocess.PIPE)

    def use_after(numbers):
        job.tell(numbers + "\n")
        supervisor = int(job.read_line())
        return int(re.search(r"RssAnon:\s*(\d+)", proc_file(supervisor, "status"))[1]), len(os.listdir(f"/proc/{supervisor}/fd"))
    (early_kib, early_files), (late_kib, late_files) = use_after("1 100"), use_after("101 400")
    assert late_kib < early_kib + 2048 and late_files < early_files + 100
    job.finish()


def test_tcsh_is_a_login_shell_with_a_command_too(lab):
    """As under `su - USER -c COMMAND`."""
    lab.client("office"), (lab.scratch / "ahead-shell-tcsh").symlink_to(BIN / "ahead")
    assert local("exec -a -ahead-shell-tcsh ./ahead-shell-tcsh -c 'echo $0'", lab.scratch).output == "-tcsh\n"


def test_a_frozen_daemon_locks_nobody_out(lab, shell):
    office = lab.client("office")
    office.daemon("pause")
    try:
        assert local(f"timeout -s KILL 40 {shell} -c 'echo in'", lab.scratch).output == "in\n"
    finally:
        office.daemon("resume")
