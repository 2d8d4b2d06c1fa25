"""A job outlasts its daemon: it waits for the next one, and every change is saved exactly once."""
import os
import shutil
import signal
import subprocess

import pytest
from harness import BIN, PYTHON, Job, ahead, eventually
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.file import script_file
from harness.rigs.host import ALICE, Login

ENDINGS = pytest.mark.parametrize("ending", ["stop", "kill"])


def start(client, script, *flags, **options):
    job = client.start(script, *flags, stdin=subprocess.PIPE, **options)
    assert job.read_line() == "ready\n"
    eventually(lambda: has_no_batches(client))
    return job


def restart(client, ending="kill"):
    client.daemon(ending), client.daemon("start")


@ENDINGS
def test_a_job_carries_on_with_the_next_daemon(lab, ending):
    office, centre = lab.client("office", rtt="20ms"), lab.client("centre")
    (lab.scratch / "link").symlink_to(office.mount / "folder")
    job = start(office, f"""mkdir folder; cd folder; echo 1 >file; exec 3>>file; echo kept >$TMPDIR/note
        device=$(stat -c %d .); echo ready
        while read word; do
            echo $word >&3; touch $word; [[ $(stat -Lc %d {lab.scratch}/link) == $device ]]
            echo $(cat {lab.scratch}/link/file $TMPDIR/note; {BIN}/ahead run --wait -- cat ../theirs 3>&-)
        done""")
    for word, expected in ("2", "1 2 kept 2\n"), ("3", "1 2 3 kept 3\n"):
        restart(office, ending), centre.plain(f"echo {word} >theirs"), job.tell(word + "\n")
        assert job.read_line() == expected, job.errors
    job.finish()
    assert centre.plain("ls folder").output.split() == ["2", "3", "file"]


@ENDINGS
@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("call", ["cat file", "cat $LINK", "mkfifo fifo; chgrp $(id -g) fifo; stat -f . >/dev/null; cat file",
                                  f"{BIN}/ahead run --wait -- cat file"], ids=["guess", "link", "mount", "plain"])
def test_what_needs_the_share_waits_while_there_is_no_daemon_and_the_rest_does_not(lab, ending, call):
    office = lab.client("office")
    (lab.scratch / "link").symlink_to(office.mount / "file")
    job = start(office, f"LINK={lab.scratch}/link; echo there >file; echo ready; read; /bin/echo local; {call}")
    office.daemon(ending), job.tell()
    assert job.read_line() == "local\n"
    eventually(lambda: "waiting: the client daemon has stopped" in job.errors)
    office.daemon("start")
    assert job.finish().output == "there\n" and job.errors.count("waiting") == 1


@pytest.mark.lab(servers=1, groups=1)
@pytest.mark.parametrize("folder", [".", "tools"])
@pytest.mark.parametrize("cut", ["--cut", "--cut-down"], ids=["unsaved", "saved but unanswered"])
def test_changes_that_were_on_their_way_are_saved_once(lab, cut, folder):
    lab.volume("create", "tools")
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(f"echo 1 >{folder}/log")
    script = "{ ls -l; cat log; } >/dev/null; echo ready; read; echo second-line >>log; set -C; : >new; cat log"
    job = start(office, script, cwd=folder)
    office.link(cut), job.tell()
    eventually(lambda: not has_no_batches(office))
    # A read that overtook the batch would have it refused as late, and the job could not hear of that.
    eventually(lambda: cut == "--cut" or lab.on_server_disk("second-line"))
    eventually(lambda: cut == "--cut" or centre.plain(f"cat {folder}/log").output == "1\nsecond-line\n")
    office.daemon("kill"), office.link("--heal"), office.daemon("start")
    assert job.finish().output == centre.plain(f"cat {folder}/log {folder}/new").output == "1\nsecond-line\n"


def test_an_open_file_does_not_go_back_with_the_cache(lab):
    """A read is no guess only if its descriptor has read that version before, and has not met the file's end."""
    office = lab.client("office", rtt="300ms")
    office.plain("mkdir folder; echo old >folder/file"), restart(office, "stop")  # which saves the cache
    program = script_file(lab, """import os, time
file, *earlier = [os.open("folder/file", os.O_RDWR) for _ in range(100)]
for one in earlier: os.pread(one, 3, 0)
os.pwrite(file, b"new", 0), os.fsync(file), print("ready", flush=True), input()
print({time.sleep(0.02) or os.pread(one, 3, 0) for one in earlier + [file]})""")
    job = start(office, f"exec {PYTHON} {program}")
    restart(office)
    eventually(lambda: str(program) in ahead(f"status {office.mount}").output)
    job.tell()
    assert job.finish().output == "{b'new'}\n"


@pytest.mark.parametrize("chaos", ["0", "10"])
def test_a_busy_job_loses_and_repeats_nothing(lab, chaos):
    office, centre, stop = lab.client("office", rtt="10ms"), lab.client("centre"), lab.scratch / "stop"
    job = office.start(f"""work() {{
            for ((i = 1; ; i++)); do
                echo $i >>log$1; seq $i 9000 >$TMPDIR/$1; mv $TMPDIR/$1 new$1; mv new$1 last$1
                seq $i 9000 | cmp - last$1 || echo wrong
                [[ ! -e {stop} ]] || break
            done; echo $1 $i
        }}; touch log1; work 1 & work 2 & work 3; wait""", "--chaos", chaos)
    for ending in "kill", "stop", "kill", None:
        size = (centre.mount / "log1").stat().st_size if (centre.mount / "log1").exists() else 0
        eventually(lambda: (centre.mount / "log1").exists() and (centre.mount / "log1").stat().st_size > size + 10)
        restart(office, ending) if ending else stop.touch()
    counts = dict(line.split() for line in job.finish().output.splitlines())
    assert len(counts) == 3
    for name, count in counts.items():
        centre.plain(f"seq {count} | cmp - log{name} && seq {count} 9000 | cmp - last{name}")


def test_a_job_that_holds_a_lock_ends_with_its_daemon(lab):
    office = lab.client("office")
    holder = start(office, "exec 3>>data; flock 3; echo ready; read; echo late >&3")
    former = start(office, "flock other true; echo ready; read; echo late >other")
    restart(office)
    assert "locks" in holder.finish(125).errors
    former.tell(), former.finish()
    assert office.plain("cat data other").output == "late\n"


def test_a_job_that_is_killed_after_a_restart_still_outlasts_its_changes(lab):
    office, centre = lab.client("office", rtt="60ms"), lab.client("centre")
    job = start(office, "echo ready; read; echo start >result; echo again; read; echo old >>result")
    restart(office), job.tell(), job.read_line()
    eventually(lambda: has_no_batches(office))
    office.link("--cut"), job.tell()
    eventually(lambda: not has_no_batches(office))
    job.process.kill(), job.process.wait()
    centre.plain("echo new >result"), office.link("--heal")
    eventually(lambda: has_no_batches(office))
    assert centre.plain("cat result").output == "new\n"


@pytest.mark.parametrize("end", ["SIGTERM", "--patience", "no socket"])
def test_a_job_that_waits_for_its_daemon_can_be_ended(lab, end):
    office = lab.client("office")
    job = start(office, "echo ready; read; echo new >file; echo saved", *(["--patience", "1s"] if end == "--patience" else []))
    office.daemon("stop"), job.tell()
    if end == "SIGTERM":
        eventually(lambda: "waiting" in job.errors), job.process.terminate()
    if end == "no socket":
        office.remove_socket()
    assert job.finish(-signal.SIGTERM if end == "SIGTERM" else 125).output == ""


@pytest.mark.lab(servers=1, groups=1)
@pytest.mark.parametrize("folder", [".", "tools"])
def test_a_job_waits_beyond_the_clients_patience(lab, folder):
    lab.volume("create", "tools")
    office, centre = lab.client("office", settings=["patience = '1s'"]), lab.client("centre")
    centre.plain(f"head -c 3M /dev/urandom >{folder}/large; touch {folder}/log")
    writer = start(office, "exec 3>>log; echo ready; read; echo once >&3; cat log", cwd=folder)
    reader = start(office, "exec 3<large; echo ready; read; /usr/bin/cksum <&3", cwd=folder)
    office.link("--cut"), writer.tell(), reader.tell()
    eventually(lambda: "waiting" in writer.errors and "waiting" in reader.errors)
    with pytest.raises(OSError, match="Input/output"):
        os.mkdir(office.mount / folder / "refused")
    office.link("--heal")
    assert writer.finish().output == "once\n" and writer.errors.count("waiting") == 1
    assert reader.finish().output == centre.plain(f"cksum <{folder}/large").output


def test_a_deadline_inside_a_job_ends_only_its_own_command(lab):
    office = lab.client("office")
    job = start(office, f"{BIN}/ahead run --patience 1s -- bash -c 'echo ready; read; echo new >file; echo saved' || echo $?")
    office.link("--cut"), job.tell()
    assert job.read_line() == "125\n"
    office.link("--heal"), job.finish()


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host needs root")
@ENDINGS
def test_a_users_job_outlasts_a_shared_hosts_daemon(lab, ending):
    lab.client("centre", user="0:0").plain("chmod 777 .")
    host = lab.shared_host("farm")
    script = "echo 1 >file; echo ready; read; echo 2 >>file; cat file"
    job = Login(host, ALICE).start(script, "ahead", "run", "--", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    restart(host, ending), job.tell()
    assert job.finish().output == "1\n2\n"


def test_threads_that_read_many_segments_get_the_right_bytes_from_each_cache(lab):
    """An emptied cache gives the old segments' numbers to other bytes."""
    office, centre = lab.client("office", settings=["cache_size = '16MiB'"]), lab.client("centre")
    centre.run("for i in $(seq 40); do head -c 200k /dev/urandom >new; mv new $(md5sum <new | cut -c-32); done")
    program = script_file(lab, """import hashlib, os, random, sys, threading
done, wrong = threading.Event(), []
def read_all():
    for name in random.sample(os.listdir(), 40):
        with open(name, "rb") as file:
            if os.stat(name).st_size != 200 << 10 or hashlib.md5(file.read()).hexdigest() != name: wrong.append(name)
def keep_reading():
    while not done.is_set(): read_all()
threads = [threading.Thread(target=keep_reading) for _ in range(3)]
for thread in threads: thread.start()
for line in sys.stdin: read_all(), print(wrong, flush=True)
done.set()""")
    job = office.start(f"exec {PYTHON} {program}", stdin=subprocess.PIPE)
    for ending in "kill", "stop", "kill", None:
        job.tell()
        assert job.read_line() == "[]\n", job.errors
        if ending:
            office.daemon(ending), shutil.rmtree(office.folder / "state/cache"), office.daemon("start")
    assert "Error" not in job.finish().errors


def test_a_job_ends_if_the_servers_have_gone_back_in_time_while_its_daemon_was_down(lab):
    office, data, copy = lab.client("office"), lab.folder / "server-1/data", lab.scratch / "copy"
    lab.server("all", "stop"), shutil.copytree(data, copy), lab.server("all", "start")
    job = start(office, "exec 3>file; echo ready; read; echo late >&3")
    office.daemon("stop"), lab.server("all", "stop"), shutil.rmtree(data), copy.rename(data)
    lab.server("all", "start"), office.daemon("start")
    job.process.wait(60)
    assert "history" in job.finish(125).errors


@ENDINGS
@pytest.mark.parametrize("taken", ["before", "inside"])
def test_a_background_process_changes_nothing_under_an_inherited_lock_that_is_lost(lab, ending, taken):
    office, centre = lab.client("office"), lab.client("centre")
    before, inside = ("flock 3", ":") if taken == "before" else (":", "flock 3")
    script = f"exec 7<&0; (read <&7; {inside}; echo locked; read <&7; echo late >data) &"
    job = office.start_plain(f"{{ {{ {before}; {BIN}/ahead run -- bash -c '{script}'; }} 3>lock; echo ready; }} | cat",
                             stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    job.tell(), job.read_line(), centre.plain("flock -n lock true", 1), office.daemon(ending)
    if taken == "before":
        job.process.wait(60)  # it does not count on the next daemon to find the holder
    office.daemon("start")
    eventually(lambda: taken == "before" or "echo locked" in ahead(f"status {office.mount}").output)
    centre.plain("echo next >data"), job.finish()
    assert centre.plain("cat data").output == "next\n"


def test_patience_runs_out_while_the_daemon_is_frozen(lab):
    office = lab.client("office")
    job, patient = (start(office, "echo ready; read; echo new >file; echo saved", "--patience", time) for time in ("5s", "1h"))
    office.daemon("pause")
    try:
        job.tell(), patient.tell()
        for hasty in job, lab.adopt(Job(f"{BIN}/ahead run --patience 1s -- echo ran", lab.scratch)):
            assert hasty.finish(125, 30).output == "" and "does not answer" in hasty.errors
    finally:
        office.daemon("resume")
    assert patient.finish().output == "saved\n"


@pytest.mark.parametrize("folder", [".", "/"])
def test_a_plain_program_does_not_write_beneath_the_mount_of_a_stopped_daemon(lab, folder):
    office = lab.client("office")
    job = start(office, f"cd {folder}; echo ready; read; {BIN}/ahead run --wait -- touch {office.mount}/new")
    office.daemon("stop"), job.tell()
    eventually(lambda: "waiting" in job.errors or job.process.poll() is not None)
    office.daemon("start")
    assert job.finish(None).status != 0 or office.plain("ls").output == "new\n"


def test_nor_does_one_that_was_running_when_the_daemon_stopped(lab):
    office = lab.client("office")
    script = f"echo ready; while read; do touch {office.mount}/new; echo $?; done"
    job = start(office, f"cd /; {BIN}/ahead run --wait -- bash -c '{script}'")
    office.daemon("stop"), job.tell()
    assert job.read_line() == "1\n"
    office.daemon("start"), job.tell()
    assert job.read_line() == "0\n" and office.plain("ls").output == "new\n"
    job.finish(None), eventually(lambda: "\njob " not in ahead(f"status {office.mount}").output), office.daemon("stop")
    assert os.listdir(office.mount) == []  # with no job left, it has unmounted
