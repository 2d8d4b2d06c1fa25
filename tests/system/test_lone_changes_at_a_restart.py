"""P186. The daemon is killed during a job's change to a mapped or inherited file that nobody else changes."""
import os

import pytest
from harness import eventually
from test_changes_made_again_after_a_restart import MAPPED_TO_READ, OPENED, lose_verdict, start_before


@pytest.mark.parametrize("prelude, redirection", [(MAPPED_TO_READ, ""), ("file = 3", "3<>data"), (OPENED, "")],
                         ids=["mapped", "inherited", "control"])
def test_a_fallocate_that_was_saved_succeeds(lab, prelude, redirection):
    office, data, job = start_before(lab, prelude, "os.posix_fallocate(file, 0, 100)", redirection)
    assert lose_verdict(office, data, job).status == 0, job.errors


@pytest.mark.known_bug("twice1", controls=["control"], race=True)
@pytest.mark.parametrize("redirection", ["3<>data", "3>data"], ids=["in-place", "control"])
def test_a_long_write_over_older_bytes_is_finished_from_its_middle(lab, redirection):
    """As `dd conv=notrunc` writes."""
    content, source = os.urandom(12 << 20), lab.scratch / "source"
    source.write_bytes(content)
    office, data, job = start_before(lab, f"content = open('{source}', 'rb').read()", "os.write(3, content)", redirection,
                                     b"o" * len(content))

    def has_begun():
        with open(data, "rb") as file:
            return file.read(2 << 20) == content[:2 << 20]
    office.link("--mbit", "20"), job.tell(), eventually(has_begun)
    office.link("--cut"), office.daemon("kill"), office.link("--heal", "--mbit", "1000"), office.daemon("start")
    job.finish()
    assert data.read_bytes() == content
