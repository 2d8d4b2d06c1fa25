"""Revocations that the servers have lost in a disaster."""
import shutil
import time

import pytest
from harness import ahead, eventually
from harness.rigs.backup import lose_disk


def is_admitted(lab, name):
    return "it is the sequencer" in ahead(f"doctor --config {name}/client.toml", lab.scratch, status=None).output


def copy_folder(lab):
    for part in "authority", "addresses":
        shutil.copytree(lab.folder / part, lab.scratch / "copy" / part)


@pytest.mark.parametrize("way", ["restore {} file", "user list {}"], ids=["restore", "list"])
@pytest.mark.parametrize("by", ["name", "serial"])
def test_a_revocation_of_an_unlisted_user_is_repeated(lab, by, way):
    copy_folder(lab)
    ahead("user add copy eve --ids 5:5", lab.scratch), ahead("user add copy ann --ids 6:6", lab.scratch)
    ahead(f"backup {lab.folder} file", lab.scratch)
    serial = ahead("user list copy", lab.scratch).output.split("eve ")[1].split()[0]
    ahead(f"user revoke {lab.folder} {'eve' if by == 'name' else serial} --unlisted")
    lose_disk(lab, 1)
    ahead(way.format(lab.folder), lab.scratch)
    assert is_admitted(lab, "ann") and not is_admitted(lab, "eve")
    assert "had lost" not in ahead(f"user list {lab.folder}").errors


def test_a_revocation_covers_a_certificate_that_was_issued_anew_in_a_lost_time(lab):
    ahead(f"user add {lab.folder} eve --ids 5:5 --out first", lab.scratch)
    copy_folder(lab), ahead(f"backup {lab.folder} file", lab.scratch)
    ahead(f"user revoke {lab.folder} eve")
    revoked_in = int(time.time())
    ahead(f"user add {lab.folder} eve --ids 5:5 --out second", lab.scratch)
    lose_disk(lab, 1)
    ahead("restore copy file", lab.scratch)
    assert is_admitted(lab, "second")
    eventually(lambda: int(time.time()) > revoked_in)
    ahead("user revoke copy eve", lab.scratch)
    ahead("user add copy eve --ids 5:5 --out third", lab.scratch)
    assert [is_admitted(lab, name) for name in ("first", "second", "third")] == [False, False, True]
