"""Incremental backups on disks that are not always mounted."""
import pytest
from harness import ahead, local


@pytest.mark.parametrize("meanwhile", ["a bare mount point", pytest.param("another disk", marks=pytest.mark.known_bug("uops3"))])
def test_a_base_is_kept_for_a_disk_that_is_not_mounted(lab, meanwhile):
    local("mkdir shelf usb", lab.scratch)
    ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    ahead(f"backup {lab.folder} usb/monday --since shelf/sunday", lab.scratch)
    local("mv usb unmounted; mkdir usb", lab.scratch)
    if meanwhile == "another disk":
        ahead(f"backup {lab.folder} usb/other", lab.scratch)
    ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    local("rm -r usb; mv unmounted usb", lab.scratch)
    ahead("verify-backup usb/monday", lab.scratch)


def test_a_base_goes_once_the_operator_has_struck_the_empty_folder_that_needed_it(lab):
    local("mkdir shelf usb", lab.scratch)
    ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    ahead(f"backup {lab.folder} usb/monday --since shelf/sunday", lab.scratch)
    local("rm usb/monday", lab.scratch)
    assert "delete its line in" in ahead(f"backup {lab.folder} shelf/sunday", lab.scratch).errors
    local(": >shelf/.needed-by", lab.scratch)
    ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    assert local("ls shelf", lab.scratch).output == "sunday\n"
