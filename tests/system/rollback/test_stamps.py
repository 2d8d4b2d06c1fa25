"""A directory's stamp passes a job's guesses about its files, and never a wrong one. See journal/folder-stamps.md."""
import pytest
from harness.rigs.order import metric
from harness.stale import NEW, PAUSE, Stale

pytestmark = pytest.mark.lab(leases=False)

FILES = 200
MAKE_FILES = f"for n in $(seq {FILES}); do : >empty$n; done"


def test_stamps_pass_the_guesses_about_a_directorys_files(lab):
    lab.client("colleague").run(MAKE_FILES)
    engineer = lab.client("engineer")
    engineer.run("ls -l")
    before = metric(lab, "guesses_stamped_total")
    engineer.run("stat empty* >/dev/null")
    assert metric(lab, "guesses_stamped_total") - before >= FILES


@pytest.mark.parametrize("change", [f"echo {NEW} >header", f"mkdir other; ln header other/link; echo {NEW} >other/link",
                                    f"rm header; echo {NEW} >header"])
def test_a_colleagues_change_to_one_of_them_is_still_a_wrong_guess(lab, change):
    lab.client("colleague").run(MAKE_FILES)
    assert Stale(lab, f"{PAUSE}; cat empty* header", change=change).heal().output == f"{NEW}\n"
