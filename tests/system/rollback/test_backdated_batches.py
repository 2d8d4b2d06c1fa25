"""A batch is backdated only if nobody could tell."""
import os
import subprocess
import time

import pytest
from harness import BIN, PYTHON, eventually
from harness.faulty_disks import FaultyDisks
from harness.rigs.order import TWO_SINGLE_SERVERS, go_as_far_as_it_can, metric, paused_job
from harness.stale import PAUSE


@pytest.mark.parametrize("outsider", ["start_plain", "start"])
def test_a_change_that_has_waited_for_a_hold_is_not_backdated_into_it(lab, outsider):
    """Ann's job raises a local flag and then looks at the share, and Bob's job does the reverse. One must see the other.
    Bob's batch waits for Ann's hold, and must not then pass with a date that lies inside it. A Bob who waits at each
    call is the control."""
    ann, bob, mine = lab.client("ann", "240ms"), lab.client("bob"), lab.scratch / "mine"
    for attempt in range(4):
        mine.unlink(missing_ok=True)
        ann.run(f"[ ! -e theirs{attempt} ]")
        second = getattr(bob, outsider)(f"ls >/dev/null; {PAUSE}; : >theirs{attempt}; [ -e {mine} ] || echo first", stdin=subprocess.PIPE)
        first = paused_job(ann, f"[ ! -e theirs{attempt} ] || :; : >{mine}; if [ -e theirs{attempt} ]; then echo seen; fi",
                           before=f"[ ! -e theirs{attempt} ]")
        second.read_line(), time.sleep(0.5)
        passed = metric(lab, "batches_passed_total")
        first.tell()
        while metric(lab, "batches_passed_total") == passed:
            pass
        second.tell()
        assert (first.finish().output, second.finish().output) != ("", "first\n"), "each was before the other"


@pytest.mark.parametrize("fault", ["a restart", "a reboot"])
def test_dates_are_checked_after_a_single_servers_machine_has_rebooted(lab, fault):
    """`mkdir` on the share locks a local counter. A reboot sets the server's steady clock back, and the job's dates must
    not then lie in the future. A time namespace stands in for the first boot."""
    lab.server(1, "kill")
    lab.launcher = ["unshare", "--time", "--monotonic=86400", "--fork"]
    lab.server(1, "start")
    up_for_a_day, lab.launcher = lab.launcher, []
    office, centre, counter = lab.client("office"), lab.client("centre"), lab.scratch / "counter"
    office.run("ls")
    lab.server(1, "kill")
    lab.launcher = up_for_a_day if fault == "a restart" else []
    lab.server(1, "start")
    lab.launcher = []

    counter.write_text("0\n")
    count = f"mkdir locks/one; read n <{counter}; echo $((n + 1)) >{counter}; rmdir locks/one"
    job = paused_job(office, f"mkdir locks/one; read n <{counter}; echo $n", before="mkdir locks; ls locks; sleep 1")
    office.link("--cut"), go_as_far_as_it_can(job)
    centre.plain(count)
    office.link("--heal")
    assert job.finish().output == "1\n"


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("fault", ["a slow disk", "a slow disk and a pause"])
def test_two_clients_never_both_miss_when_a_log_stalls_and_a_sequencer_is_paused(lab, fault):
    """Ann writes one volume and reads another, Bob does the reverse, and one must see the other. Ann's batch has been
    judged, and waits for a slow fsync. Her sequencer is paused for 1.5 s, so the other drops her read lock and saves
    Bob's flag. His `ahead export` must then wait for her batch."""
    lab.volume("create", "far", group=2)
    disks = FaultyDisks(lab)
    ann, bob, copy = lab.client("ann"), lab.client("bob"), lab.scratch / "copy"
    ann.plain("mkdir far/flags near; echo down >far/flags/ann")
    job = paused_job(ann, "echo up >far/flags/ann; [ -e near/bob ] || echo first", before="cat far/flags/ann >/dev/null; [ ! -e near/bob ]")
    export = f"{BIN}/ahead export far/flags"
    other = paused_job(bob, f": >near/bob; {export} {copy} >&2 || :; cat {copy}/ann", before=f"ls near; {export} {copy}-before >&2", plain=True)
    checks = metric(lab, "foreign_checks_total")
    disks.slow(2, 8000, "/log/")
    job.tell()
    eventually(lambda: metric(lab, "foreign_checks_total") > checks)
    time.sleep(0.2)
    if fault == "a slow disk and a pause":
        lab.server(2, "pause")
    other.tell(), time.sleep(1.5)
    lab.server(2, "resume"), time.sleep(3), disks.heal(2)
    assert (job.finish().output, other.finish().output) != ("first\n", "down\n"), "each was before the other"


@pytest.mark.parametrize("change", ["rm closing/file", "chmod 700 closing"])
def test_a_hold_keeps_a_folder_open_to_the_job_that_has_looked_into_it(lab, change):
    """A job raises a local flag and then looks into a folder. An outsider closes that folder and then looks for the flag. A
    guess of a name also relies on the right to search its folder, so the chmod must wait for the hold."""
    ann, bob, mine = lab.client("ann", "240ms", user="1234:1234"), lab.client("bob"), lab.scratch / "mine"
    for attempt in range(4):
        mine.unlink(missing_ok=True)
        bob.plain(f"mkdir -p {attempt}/closing; : >{attempt}/closing/file")
        look = f"[ -e {attempt}/closing/file ]"
        second = bob.start_plain(f"cd {attempt}; ls closing >/dev/null; {PAUSE}; {change}; [ -e {mine} ] || echo first", stdin=subprocess.PIPE)
        first = paused_job(ann, f"{look} || :; : >{mine}; {look} || echo seen", before=look)
        second.read_line(), time.sleep(0.5)
        passed = metric(lab, "batches_passed_total")
        first.tell()
        while metric(lab, "batches_passed_total") == passed:
            pass
        second.tell()
        assert (first.finish().output, second.finish().output) != ("", "first\n"), "each was before the other"


@pytest.mark.parametrize("shut, reopen", [("mv gate/open gate/shut", "mv gate/shut gate/open"), ("chmod 700 gate", "chmod 755 gate"),
                                          ("setfacl -m u:1234:- gate", "setfacl -m u:1234:rx gate")],
                         ids=["a name", "a mode", "an access list"])
def test_a_folder_must_have_been_open_when_local_disk_was_read(lab, shut, reopen):
    """A colleague closes a folder while a local file is half written, and has opened it again when the job's guess is
    checked. The job must not both look into the folder and read the half."""
    office, centre, file = lab.client("office", user="1234:1234"), lab.client("centre"), lab.scratch / "file"
    centre.plain(f"mkdir gate; : >gate/open; echo none >{file}")
    job = paused_job(office, f"if [ -e gate/open ]; then read text <{file}; echo $text; fi", before="[ -e gate/open ]")
    office.link("--cut")
    centre.plain(f"{shut}; echo half >{file}; sleep 0.05")
    go_as_far_as_it_can(job)
    centre.plain(f"echo whole >{file}; {reopen}")
    office.link("--heal")
    assert job.finish().output in ("whole\n", "")


def one_sees_the_other(lab, change, misses_it):
    """A job makes the change and then looks for a local flag. An outsider raises that flag and then misses the change."""
    office, centre, theirs = lab.client("office"), lab.client("centre"), lab.scratch / "theirs"
    centre.plain("mkdir folder; echo down >folder/flag")
    job = paused_job(office, f"{change}; if [ -e {theirs} ]; then echo seen; fi", before="ls -lR >/dev/null; cat folder/flag >/dev/null")
    office.link("--cut"), go_as_far_as_it_can(job)
    centre.plain(f": >{theirs}; {misses_it}", env={"PATH": f"{BIN}:{os.environ['PATH']}", "LOCAL": str(lab.scratch), "LAB": str(lab.folder)})
    office.link("--heal")
    return job.finish().output == "seen\n"


@pytest.mark.parametrize("change, misses_it", [("chmod 700 folder/flag", "[ $(stat -c %a folder/flag) != 700 ]"),
                                               ("chmod 700 folder", "[ $(stat -c %a folder) != 700 ]"),
                                               ("mkdir folder/new", "[ $(stat -c %h folder) = 2 ]")],
                         ids=["a file's mode", "a folder's mode", "a folder's links"])
def test_a_change_to_a_folder_is_not_backdated_past_a_stat_of_it(lab, change, misses_it):
    """`stat` shows a folder's mode, owner and links."""
    assert one_sees_the_other(lab, change, misses_it)


READERS = {"cat": "grep -q down folder/flag",
           "export": "ahead export folder $LOCAL/copy; grep -q down $LOCAL/copy/flag",
           "clone": "ahead clone folder copy; grep -q down copy/flag",
           "snapshot": "ahead snapshot create $LAB / now; grep -q down .snapshot/now/folder/flag"}


@pytest.mark.parametrize("reader", READERS)
def test_a_write_is_not_backdated_past_an_export_a_clone_or_a_snapshot(lab, reader):
    """A job writes a file and then looks for a local flag. An outsider raises the flag, and then copies the file's old
    content. These three readers make no guess about the file, and must count as reads all the same."""
    assert one_sees_the_other(lab, "echo up >folder/flag", READERS[reader])


LOOKS = {  # how a file is given a number, and one call that reads it
    "getxattr": ("setfattr -n user.number -v {} file", "os.getxattr('file', 'user.number')"),
    "stat": ("truncate -s {} file", "os.stat('file').st_size"),
    "read": ("echo {} >file", "os.read(os.open('file', os.O_RDONLY), 1)"),
    "a folder's time": ("mkdir -p folder; touch -d @{} folder", "os.stat('folder').st_mtime"),
    "the working folder's time": ("touch -d @{} .", "os.stat('.').st_mtime"),
}


@pytest.mark.parametrize("cache", ["current", "stale"])
@pytest.mark.parametrize("look", LOOKS)
def test_a_change_is_not_backdated_past_a_look_whose_guess_was_wrong(lab, look, cache):
    """Ann's job changes a file and then looks for a local flag. Bob raises the flag and then looks at the file on his mount. His
    client has not heard of an earlier change, so its guess of the attributes is wrong, and it answers with those that the verdict
    brings. That must count as a read, like a guess that holds, which is the control."""
    ann, bob, flag = lab.client("ann"), lab.client("bob"), lab.scratch / "flag"
    give, call = LOOKS[look]
    ann.plain(": >file; " + give.format(1))
    program = f"import os; {call}; print('ready'); input(); open('{flag}', 'w'); print(int({call}))"
    outsider = bob.start_plain(f'{PYTHON} -uc "{program}"', stdin=subprocess.PIPE)
    assert outsider.read_line() == "ready\n", outsider.errors
    if cache == "stale":
        bob.link("--cut")
    ann.plain(give.format(2))
    job = paused_job(ann, f"{give.format(3)}; [ -e {flag} ] || echo first", before="cat file >/dev/null; getfattr -d file >/dev/null; sleep 1")
    ann.link("--cut"), go_as_far_as_it_can(job)
    outsider.tell(), eventually(flag.exists), time.sleep(0.3)
    bob.link("--heal")
    seen = outsider.finish().output
    ann.link("--heal")
    assert (job.finish().output, seen) != ("first\n", "2\n"), "each was before the other"


@pytest.mark.lab(servers=2, groups=2, peer_rtt="1ms")
@pytest.mark.parametrize("groups", ["in touch", "parted"])
def test_a_job_and_an_outsider_never_miss_each_other_while_a_second_job_lists_the_folder(lab, groups):
    """The scene in which that was seen once, with the outsider a little later each time. The job's date is by the other group's
    clock, and the second job holds the listing."""
    lab.volume("create", "chip", group=2)
    office, second, outsider = lab.client("office", "60ms"), lab.client("second", "20ms"), lab.client("outsider", "20ms")
    if groups == "parted":
        lab.partition(2)
    for turn in range(6):
        names, log = f"chip/names{turn}", lab.scratch / f"log{turn}"
        outsider.plain(f"mkdir {names}; ls {names}; : >{log}")
        lister = second.start(f"until [ -e {log}.end ]; do : >{log}.flag; ls {names} >/dev/null; sleep 0.05; done")
        job = paused_job(office, f"mkdir {names}/mine; sleep 0.2; stat -c %s {log}", before=f"ls {names}; : >chip/begun; : >begun")
        job.tell(), time.sleep(0.2 + 0.04 * turn)
        log.write_text("x")
        listed = os.listdir(outsider.mount / names)
        assert job.finish().output == "1\n" or listed == ["mine"]
        log.with_suffix(".end").touch(), lister.finish()
