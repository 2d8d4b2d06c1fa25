"""The checker behind `./dev history` can fail. The sample holds a few sound trials, cut out of a real record."""
from pathlib import Path

import pytest
from history import selftest
from history.rig import Record
from history.trials import remove_place_of

SAMPLE = Record.read(Path(selftest.__file__).with_name("sample"))


def test_sound_trials_break_no_promise():
    assert SAMPLE and selftest.broken(SAMPLE) == set()


@pytest.mark.parametrize("spoil", selftest.SPOILERS, ids=lambda spoil: spoil.__name__)
def test_a_spoilt_trial_is_caught_under_the_right_promise(spoil):
    caught = selftest.try_spoiler(spoil, SAMPLE)
    assert caught and all(caught)


@pytest.mark.parametrize("temporary, left", [("ahead-abc123/job/tmp", []), ("ahead-abc123", ["ahead-abc123"])])
def test_the_clean_up_after_a_job_removes_nothing_above_its_place(tmp_path, temporary, left):
    folder = tmp_path / "root/tmp"
    (folder / temporary).mkdir(parents=True)
    remove_place_of(folder / temporary)
    assert [path.name for path in folder.iterdir()] == left
