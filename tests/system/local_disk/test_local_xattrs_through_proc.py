"""Extended attributes and access lists of local files, named as /proc/self/fd/FOLDER/NAME, as GNU tar names them."""
import pytest
from harness import local
from harness.rigs.outsider import python


@pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["job", "control"])
def test_a_namesake_in_the_working_folder_keeps_its_attribute(lab, flags):
    """P1, P104."""
    local("mkdir copy; touch a; setfattr -n user.x -v old a; tar --xattrs -cf backup a; setfattr -n user.x -v new a", lab.scratch)
    lab.client("office").run(f"cd {lab.scratch}; tar --xattrs -xf backup -C copy", *flags)
    values = [local(f"getfattr --only-values -n user.x {name}", lab.scratch, None).output for name in ("a", "copy/a")]
    assert values == ["new", "old"]


def test_other_calls_that_take_no_folder_reach_the_right_file(lab):
    local("mkdir copy; touch a copy/a copy/b; setfattr -n user.x -v right copy/a; setfacl -m u:1:r copy/a", lab.scratch)
    assert lab.client("office").run(f"cd {lab.scratch}; " + python("""import os
folder = "/proc/self/fd/%d/" % os.open("copy", os.O_RDONLY)
assert os.statvfs(folder + "b").f_fsid == os.statvfs(".").f_fsid
os.removexattr(folder + "a", "system.posix_acl_access")
print(os.getxattr(folder + "a", "user.x"), os.listxattr(folder + "a"))""")).output == "b'right' ['user.x']\n"
