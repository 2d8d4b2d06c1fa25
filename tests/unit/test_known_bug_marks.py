"""The mark of a known bug must hide nothing but that bug."""
import pytest
from harness import BIN, ROOT


@pytest.mark.parametrize("body, outcomes", [
    ("assert False", {"xfailed": 1}),
    ("pass", {"failed": 1}),
    ("misspelt()", {"failed": 1}),
    ("raise Defect('a sanitizer has spoken')", {"failed": 1}),
    ("(lab.folder / 'server-1/log').open('a').write('internal error at x.cc'); assert False", {"xfailed": 1, "errors": 1}),
], ids=["the bug", "no bug", "a slip in the test", "a defect in a job", "a defect in a log"])
def test_what_a_known_bug_excuses(pytester, monkeypatch, body, outcomes):
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "tests"))
    monkeypatch.setenv("AHEAD_STAGE", "marks")
    monkeypatch.setenv("AHEAD_BIN", str(BIN))
    pytester.makeconftest((ROOT / "tests/conftest.py").read_text())
    pytester.makepyfile(f"import pytest\nfrom harness import Defect\n@pytest.mark.known_bug('x')\ndef test(lab):\n    {body}\n")
    pytester.runpytest_subprocess().assert_outcomes(**outcomes)
