"""Incremental backups on disks that are not always mounted."""
import re

import pytest
from harness import ahead, local


@pytest.mark.parametrize("meanwhile", ["a bare mount point", "another disk", "a copy that has gone its own way"])
def test_a_base_is_kept_for_a_disk_that_is_not_mounted(lab, meanwhile):
    local("mkdir shelf usb", lab.scratch)
    ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    ahead(f"backup {lab.folder} usb/monday --since shelf/sunday", lab.scratch)
    local("mv usb unmounted; mkdir usb", lab.scratch)
    if meanwhile.startswith("a copy"):
        local("cp -a unmounted/. usb; rm usb/monday", lab.scratch)
    if meanwhile != "a bare mount point":
        ahead(f"backup {lab.folder} usb/other", lab.scratch)
    ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    local("rm -r usb; mv unmounted usb", lab.scratch)
    ahead("verify-backup usb/monday", lab.scratch)


def test_a_base_goes_once_the_operator_has_struck_the_empty_folder_that_needed_it(lab):
    local("mkdir shelf usb", lab.scratch)
    ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    ahead(f"backup {lab.folder} usb/monday --since shelf/sunday", lab.scratch)
    local("rm usb/monday", lab.scratch)
    remove_the_note_that_is_named(lab, ahead(f"backup {lab.folder} shelf/sunday", lab.scratch))
    ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    assert local("ls -A shelf", lab.scratch).output == "sunday\n"


def remove_the_note_that_is_named(lab, backup):
    (lab.scratch / re.search(r"gone for good, remove (.*)\.$", backup.errors, re.M)[1]).unlink()


def test_a_base_goes_once_each_of_two_disks_has_shown_that_it_needs_it_no_more(lab):
    def back_up_to(disk, *steps):
        local(f"mv {disk} usb", lab.scratch)
        for step in steps:
            ahead(f"backup {lab.folder} {step}", lab.scratch)
        local(f"mv usb {disk}", lab.scratch)

    local("mkdir shelf red blue", lab.scratch)
    incremental = "usb/monday --since shelf/sunday"
    back_up_to("red", "shelf/sunday", incremental), back_up_to("blue", incremental)
    back_up_to("red", "shelf/sunday", incremental, "shelf/spare")
    local("mv blue usb", lab.scratch), ahead("verify-backup usb/monday", lab.scratch), local("mv usb blue", lab.scratch)
    back_up_to("blue", incremental, "shelf/spare")
    assert local("ls shelf", lab.scratch).output == "spare\nsunday\n"


def test_the_list_of_folders_that_an_earlier_release_left_keeps_the_bases_of_its_time(lab):
    local("mkdir shelf usb", lab.scratch)
    ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    ahead(f"backup {lab.folder} usb/monday --since shelf/sunday", lab.scratch)
    local("rm shelf/.needed-* usb/.folder-id; echo ../usb >shelf/.needed-by; mv usb unmounted; mkdir usb", lab.scratch)
    ahead(f"backup {lab.folder} usb/other", lab.scratch)
    for _ in range(3):
        last = ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    ahead("verify-backup unmounted/monday", lab.scratch)
    assert len(list(lab.scratch.glob("shelf/sunday.base-*"))) == 1
    remove_the_note_that_is_named(lab, last)
    ahead(f"backup {lab.folder} shelf/sunday", lab.scratch)
    assert local("ls -A shelf", lab.scratch).output == "sunday\n"
