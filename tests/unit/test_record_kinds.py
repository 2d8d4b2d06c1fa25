"""A new kind of journal record must not compile until it has all its rules: supervisor/record_rules.h."""
import subprocess

import pytest
from harness import ROOT

RULES = "add_history{}, undo{}, cancel{}, redo{}, confirm{}, retire{}"
ENUMERATOR = "run/state/journal.h", "enum class Kind : uint8_t {", "\nnovelty,"
STRUCT = "run/state/records.h", "static constexpr Kind kKind = which;\n};", "\nstruct Novelty : RecordOf<Record::Kind::novelty> {};"
CASE = "run/state/records.h", "switch (record.kind) {", "case Record::Kind::novelty: return visitor(static_cast<Novelty&>(record));"


def rules(names):
    return "run/supervisor/record_rules.cc", "struct Rules;", f"template <> struct Rules<Novelty> {{ static constexpr Nothing {names}; }};"


@pytest.mark.parametrize("additions, complaint", [
    ([ENUMERATOR, STRUCT], "not handled in switch"),
    ([ENUMERATOR, STRUCT, CASE, rules(RULES.replace("undo{}, ", ""))], "undo"),
    ([ENUMERATOR, STRUCT, CASE, rules(RULES)], None),
], ids=["unknown to visit", "without undo", "complete"])
def test_a_new_kind(tmp_path, additions, complaint):
    source = "run/supervisor/record_rules.cc"
    texts = {name: (ROOT / "src" / name).read_text() for name in [source, *(name for name, _, _ in additions)]}
    for name, after, added in additions:
        assert after in texts[name]
        texts[name] = texts[name].replace(after, after + added, 1)
    for name, text in texts.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    done = subprocess.run(["c++", "-std=c++20", "-fsyntax-only", f"-I{tmp_path}", f"-I{ROOT}/src", tmp_path / source],
                          capture_output=True, text=True)
    errors = [line for line in done.stderr.splitlines() if ": error: " in line]
    assert (errors and complaint in errors[0]) if complaint else done.returncode == 0, done.stderr[:2000]
