"""The longest outage and the slowest link that a job is promised to outlast, and a daemon's last seconds."""
import subprocess
import time

import pytest


@pytest.mark.unsanitized
def test_a_job_outlasts_half_a_minute_without_servers(lab):
    office = lab.client("office", rtt="60ms")
    job = office.start("echo 1 >note; echo ready; read; echo 2 >>note; cat note", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    lab.server("all", "kill")
    job.tell()
    time.sleep(31)
    lab.server("all", "start")
    assert job.finish().output == lab.client("centre").plain("cat note").output == "1\n2\n"


@pytest.mark.unsanitized
def test_a_wrong_guess_is_undone_over_a_round_trip_of_ten_seconds(lab):
    office, centre = lab.client("office"), lab.client("centre")
    job = office.start("echo old >header; cat header; read; cat header >copy; cat copy", stdin=subprocess.PIPE)
    assert job.read_line() == "old\n"
    office.link("--rtt", "10s")
    centre.plain("echo new >header")
    job.tell()
    assert job.finish().output == centre.plain("cat copy").output == "new\n"


def test_a_daemon_that_is_stopped_saves_what_was_written_to_open_files(lab):
    office = lab.client("office")
    writer = office.start_plain("exec 3>note; echo ready; read; printf 'last words' >&3; echo written; read", stdin=subprocess.PIPE)
    assert writer.read_line() == "ready\n"
    writer.tell()
    assert writer.read_line() == "written\n"
    office.daemon("stop")
    assert lab.client("centre").plain("cat note").output == "last words"
