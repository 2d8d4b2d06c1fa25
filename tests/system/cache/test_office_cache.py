"""Clients that share an office cache."""
import os
import signal
import time

import pytest
from harness import BIN, eventually
from harness.office import OfficeCache
from harness.rigs.cache import DIGEST, share_tree

TREE_BYTES = 8 * 25 * 20_000


def test_cold_clients_pull_a_tree_about_once(lab):
    _, digest = share_tree(lab)
    office = OfficeCache(lab)
    clients = [office.client(f"desk{i}", "5ms") for i in range(5)]
    jobs = [client.start_plain(DIGEST, cwd="tree") for client in clients]
    assert [job.finish().output for job in jobs] == [digest] * 5
    assert sum(client.wire_bytes()[1] for client in clients) < 1.3 * TREE_BYTES


def test_the_members_of_a_project_share_what_their_workspaces_have_in_common(lab):
    _, digest = share_tree(lab)
    lab.client("root", user="0:0").plain("""chmod 755 .; mkdir -m 770 project; cp -r tree project/1001; mv tree project/1002; cd project
                    chmod -R o= .; chown -R 1001:500 1001; chown -R 1002:500 1002; chgrp 500 .""")
    office = OfficeCache(lab)
    first, second = (office.client(f"desk{uid}", user=f"{uid}:{uid}:500") for uid in (1001, 1002))
    for client, workspace in (first, "project/1001"), (second, "project/1002"):
        assert client.plain(f"{BIN}/ahead warm {workspace} >&2; cd {workspace}; {DIGEST}").output == digest
    assert first.wire_bytes()[1] > TREE_BYTES > 10 * second.wire_bytes()[1]


@pytest.mark.parametrize("megabytes", [3, 24])
def test_large_files_are_shared_and_nothing_is_readable_at_the_cache(lab, megabytes):
    office = OfficeCache(lab)
    script = "cksum secret-name-*"
    made = lab.client("centre").plain(
        f"(echo plain-text; head -c {megabytes}M /dev/urandom) > secret-name-1; echo plain-text > secret-name-2; {script}")
    first, second = office.client("first"), office.client("second")
    assert first.plain(script).output == second.plain(script).output == made.output
    assert second.wire_bytes()[1] < 100_000
    kept = b"".join(file.read_bytes() for file in (office.folder / "cache").iterdir())
    assert len(kept) > 3_000_000 and b"plain-text" not in kept and b"secret-name" not in kept


def test_it_gives_nobody_what_they_may_not_read(lab):
    office = OfficeCache(lab)
    lab.client("centre").plain("mkdir d; echo secret > d/closed; echo public > d/open; chmod 600 d/closed")
    office.client("owner").plain(f"{BIN}/ahead warm d")
    stranger = office.client("stranger", user="4242:4242")
    stranger.plain(f"{BIN}/ahead warm d")
    assert "Permission denied" in stranger.plain("cat d/open d/closed", status=1).errors
    kept = (stranger.folder / "state/cache/1").read_bytes()
    assert b"public" in kept and b"secret" not in kept


def test_what_it_spoils_comes_from_the_server_and_is_mended(lab):
    _, digest = share_tree(lab)
    office = OfficeCache(lab)
    office.client("first").plain(f"{BIN}/ahead warm tree")
    eventually(lambda: (office.folder / "cache/1").stat().st_size > TREE_BYTES)
    with open(office.folder / "cache/1", "r+b") as segment:
        for offset in range(50, os.fstat(segment.fileno()).st_size, 500):
            os.pwrite(segment.fileno(), b"wrong", offset)
    second, third = office.client("second"), office.client("third")
    assert second.plain(DIGEST, cwd="tree").output == third.plain(DIGEST, cwd="tree").output == digest
    assert second.wire_bytes()[1] > TREE_BYTES > 10 * third.wire_bytes()[1]


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_losing_it_costs_only_time(lab, fault):
    _, digest = share_tree(lab)
    office = OfficeCache(lab)
    client = office.client("desk")
    office.job.process.send_signal(signal.SIGSTOP)
    reader = client.start_plain(f"cd tree; {DIGEST}")
    time.sleep(0.3)
    office.job.process.send_signal(fault)
    assert reader.finish().output == digest
    assert "lost the office cache" in lab.logs()["desk"]


def test_it_stops_cleanly_while_a_client_is_connected(lab):
    """Under ASan, the exit status also says whether the client's connection was leaked."""
    office = OfficeCache(lab)
    lab.client("centre").plain("echo text > file")
    assert office.client("desk").plain("cat file").output == "text\n"
    office.job.process.terminate()
    office.job.finish()
