"""Follows docs/operate/install.md, line by line, as the unprivileged users that it names.

All the machines are one set of namespaces, in which LDAP knows the users. There is no systemd and no package, so `apt`, `scp`,
`systemctl` and `loginctl` have stand-ins here, and a service is started once `systemctl` has been asked for it.
"""
import os

import pytest
from harness.rigs.install import Site, follow_the_guide

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can become other users")


def test_a_new_administrator_gets_from_nothing_to_a_restored_backup(lab):
    follow_the_guide(Site(lab))
