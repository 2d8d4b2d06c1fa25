"""Extended attributes and access lists of local files, named as /proc/self/fd/FOLDER/NAME, as GNU tar names them."""
import pytest
from harness import local


@pytest.mark.known_bug("novice4", controls=("control",))
@pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["job", "control"])
def test_a_namesake_in_the_working_folder_keeps_its_attribute(lab, flags):
    """P1, P104. The kernel is given the rest of the path without its folder."""
    local("mkdir copy; touch a; setfattr -n user.x -v old a; tar --xattrs -cf backup a; setfattr -n user.x -v new a", lab.scratch)
    lab.client("office").run(f"cd {lab.scratch}; tar --xattrs -xf backup -C copy", *flags)
    values = [local(f"getfattr --only-values -n user.x {name}", lab.scratch, None).output for name in ("a", "copy/a")]
    assert values == ["new", "old"]
