"""A user may declare a local folder private, such as a tool's cache. Changes there then raise no barriers."""
import pytest
from harness import eventually
from harness.stale import NEW, PAUSE, Stale

ALTERNATE = """for n in {1..%d}; do mkdir -p $CACHE/$n; cat calm >$CACHE/$n/new; mv $CACHE/$n/new $CACHE/$n/x
    flock $CACHE/lock cat $CACHE/$n/x >out$n; done"""


@pytest.fixture
def cache(lab):
    (lab.scratch / "cache").mkdir()
    return lab.scratch / "cache"


@pytest.mark.parametrize("by", ["flag", "configuration"])
def test_changes_there_hold_up_no_change_to_the_share(lab, cache, by):
    office = lab.client("office", "10ms", settings=[f'private_folders = ["{cache}"]'] if by == "configuration" else [])
    flags = ["--private", str(cache)] if by == "flag" else []
    office.run("echo calm >calm")
    assert office.run(ALTERNATE % 10, *flags, env={"CACHE": str(cache)}).stats["barriers"] == 0
    assert (cache / "10/x").read_text() == (office.mount / "out10").read_text() == "calm\n"


def test_a_wrong_guess_leaves_nothing_there(lab, cache):
    stale = Stale(lab, f"""{PAUSE}; key=$(cat header); mkdir {cache}/$key; cp header {cache}/$key; cat {cache}/*/header
        """, "--private", str(cache))
    assert list(cache.iterdir()) == []
    assert stale.heal().output == f"{NEW}\n" and [path.name for path in cache.iterdir()] == [NEW]


def test_two_jobs_that_declare_one_folder_both_treat_it_as_outside(lab, cache):
    """The first has a creation held, which nothing could roll back if the second came between."""
    stale = Stale(lab, f"{PAUSE}; cat calm; mkdir {cache}/one && echo won; read; mkdir {cache}/two || echo lost",
                  "--private", str(cache), change=":")
    second = stale.centre.start(f"mkdir {cache}/one || echo lost; mkdir {cache}/two", "--private", str(cache))
    eventually(lambda: "private" in second.errors)
    stale.office.link("--heal")
    assert second.finish().output == "lost\n"
    stale.job.tell()
    assert stale.job.finish().output == "calm\nwon\nlost\n"


def test_explain_suggests_the_line_to_add(lab, cache):
    """It does so only if turns have taken a tenth of the time, so the link must be slow beside a busy machine."""
    office = lab.client("office", "200ms")
    office.run(f"touch {cache}/{{1..10}}; echo calm >calm")
    turns = f"""perl -e 'for (1 .. 10) {{ unlink "{cache}/$_"; mkdir "out$_" }}'"""
    assert f'private_folders = ["{cache}"]' in office.run(turns, "--explain").errors
    assert "private" not in office.run("cat calm >copy", "--explain").errors


@pytest.mark.parametrize("folder, complaint", [("/", "holds the share"), (".", "on the share"), ("/etc/passwd", "not a folder")])
def test_a_folder_that_cannot_be_private_is_refused(lab, folder, complaint):
    assert complaint in lab.client("office").run("true", "--private", folder, status=125).errors


def test_a_configured_folder_stops_no_job_of_a_user_whose_home_is_on_the_share(lab):
    office = lab.client("office", settings=['private_folders = ["~/cache"]'])
    assert office.run("echo ran", env={"HOME": str(office.mount)}).output == "ran\n"
    assert "see private_folders" in office.run("true", env={"HOME": "/etc/passwd"}, status=125).errors
