"""A job that has been ended must not change the share after others have gone on."""
import signal
import subprocess
import time

import pytest
from harness import ahead, eventually


def has_no_batches(client):
    return " 0 batches" in ahead(f"status {client.mount}", status=None).output


def prepare(client, change):
    """A job that will make that change as the last thing that it does."""
    client.run("echo start >result")
    job = client.start(f"echo ready; read; {change}", stdin=subprocess.PIPE)
    job.read_line()
    eventually(lambda: has_no_batches(client))
    return job


def check_that_a_later_save_stands(office, centre):
    centre.plain("echo new >result; sync result")
    office.link("--heal")
    eventually(lambda: has_no_batches(office))
    assert centre.plain("cat result").output == "new\n"


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL], ids=["SIGTERM", "SIGKILL"])
@pytest.mark.parametrize("change", ["echo old >result", ": >result"], ids=["write", "truncation"])
def test_a_job_that_was_ended_in_a_cut_does_not_overwrite_a_colleagues_later_save(lab, ending, change):
    office, centre = lab.client("office", rtt="60ms"), lab.client("centre")
    job = prepare(office, change)
    office.link("--cut"), job.tell()
    eventually(lambda: not has_no_batches(office))
    job.process.send_signal(ending), job.finish(None)
    check_that_a_later_save_stands(office, centre)


@pytest.mark.known_bug("ucore1", race=True)
def test_nor_does_one_whose_last_batch_was_late_and_was_being_sent_again(lab):
    office, centre = lab.client("office"), lab.client("centre")
    job = prepare(office, "echo old >result")
    office.link("--rtt", "1500ms"), job.tell()
    eventually(lambda: not has_no_batches(office))
    centre.plain("cat result")
    time.sleep(1)  # The refusal is then on its way back.
    office.link("--cut-up")
    time.sleep(1.5)
    job.process.kill(), job.finish(None)
    check_that_a_later_save_stands(office, centre)
