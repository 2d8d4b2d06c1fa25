"""An import from a filer turns NFSv4 access lists into POSIX ones that let nobody do more."""
import itertools
import os
import random
import struct

import pytest
from harness import BIN, PROGRAMS, local
from harness.access_lists import ACCESS
from harness.rigs.copying import xdr

UID, GID = 1001, 500
pytestmark = [pytest.mark.skipif(os.geteuid() != 0, reason="gives files away"), pytest.mark.unsanitized]


@pytest.fixture
def import_from_filer(lab):
    client = lab.client("root", user="0:0")
    local(f"mkdir filer; cc -shared -fPIC -o filer.so {PROGRAMS}/nfs4_lists.c", lab.scratch)

    def run(files, status=0):
        for name, (mode, value) in files.items():
            path = lab.scratch / "filer" / name
            path.mkdir() if name.endswith("/") else path.write_text("secret\n")
            os.setxattr(path, "user.nfs4", value)
            os.chown(path, UID, GID)
            path.chmod(mode)
        return client, local(f"LD_PRELOAD=$PWD/filer.so {BIN}/ahead import filer {client.mount}", lab.scratch, status).errors
    return run


def test_a_denied_user_stays_denied_and_what_is_narrowed_is_named(lab, import_from_filer):
    usual = ["A::OWNER@:rwa", "A:g:GROUP@:r", "A::EVERYONE@:r"]
    client, errors = import_from_filer({
        "plain": (0o644, xdr(usual)), "denied": (0o644, xdr(["D::1002:r", *usual])),
        "stranger": (0o644, xdr(["A::OWNER@:rwa", "D::root@elsewhere.example:r", *usual])),
        "appends": (0o644, xdr(["A::1002:a", *usual])),
        "team/": (0o750, xdr(["A::OWNER@:rwaxD", "D:fd:1002:rwax", "A:gfd:GROUP@:rx", "A:gfi:501:r"]))})
    assert client.plain("getfacl -cnE plain denied stranger team").output.split() == """
        user::rw- group::r-- other::r--
        user::rw- user:1002:--- group::r-- mask::r-- other::r--
        user::rw- group::--- other::---
        user::rwx user:1002:--- group::r-x mask::r-x other::---
        default:user::rwx default:user:1002:--- default:group::r-x default:group:501:---
        default:mask::r-x default:other::---""".split()
    for loss in ("stranger: 'root@elsewhere.example' is unknown here", "stranger: others may lose r--",
                 "appends: user 1002 may lose -w-", "team: group 501 may lose r-- in new files", "Narrowed 3 NFSv4 access lists"):
        assert loss in errors
    client.plain("chmod 755 .")
    assert lab.client("bob", user="1002:500").plain("cat plain denied", status=1).output == "secret\n"


@pytest.mark.parametrize("value", [b"fail", xdr(["D::1002:r"])[:-1], struct.pack(">I", 2**32 - 1)],
                         ids=["error", "cut", "endless"])
def test_a_list_that_cannot_be_read_is_not_taken_for_none(import_from_filer, value):
    client, errors = import_from_filer({"f": (0o644, value)}, status=1)
    assert "access list" in errors and client.plain("ls").output == ""


def allowed_by_filer(aces, uid, groups):
    decided = {}
    for kind, flags, who, rights in (ace.split(":") for ace in aces):
        matches = {"OWNER@": uid == UID, "GROUP@": GID in groups, "EVERYONE@": True, "bob@far.example": uid == 1002}.get(who)
        if matches is None:
            matches = int(who) in (groups if "g" in flags else [uid])
        if kind != "U" and "i" not in flags and matches:
            decided = {right: kind == "A" for right in rights} | decided
    return 4 * decided.get("r", 0) + 2 * (decided.get("w", 0) and decided.get("a", 0)) + decided.get("x", 0)


def allowed_by_copy(path, uid, groups):
    mode = path.stat().st_mode
    if uid == UID or ACCESS not in os.listxattr(path) or not mode & 0o70:
        return mode >> (6 if uid == UID else 3 if GID in groups else 0) & 7
    entries = list(struct.iter_unpack("<HHI", os.getxattr(path, ACCESS)[4:]))
    own = [rights for tag, rights, who in entries if (tag, who) == (2, uid)]
    own = own or [rights for tag, rights, who in entries if tag in (4, 8) and (GID if tag == 4 else who) in groups]
    return sum(bit for bit in (4, 2, 1) if any(rights & bit for rights in own)) & mode >> 3 if own else mode & 7


def test_nobody_gains_by_a_random_list_and_every_loss_is_reported(import_from_filer):
    dice = random.Random(1)
    whom = [":OWNER@", "g:GROUP@", ":EVERYONE@", ":EVERYONE@", ":1001", ":1002", ":1003", "g:500", "g:501", "g:502",
            ":bob@far.example"]
    lists = {f"f{index}": [f"{dice.choice('AAADDU')}:{dice.choice(['', '', '', '', 'i'])}{dice.choice(whom)}:"
                           + dice.choice(["r", "rx", "rwa", "rwax", "wa", "w", "a", "x"]) for _ in range(dice.randint(1, 7))]
             for index in range(300)}
    client, errors = import_from_filer({name: (0o777, xdr(aces)) for name, aces in lists.items()})
    memberships = [groups for count in range(4) for groups in itertools.combinations([500, 501, 502], count)]
    exact = 0
    for name, aces in lists.items():
        is_reported = f"/{name}: " in errors
        exact += not is_reported
        for uid, groups in itertools.product([1001, 1002, 1003, 1004], memberships):
            before, after = allowed_by_filer(aces, uid, groups), allowed_by_copy(client.mount / name, uid, groups)
            assert after & ~before == 0 and (after == before or is_reported), (aces, uid, groups)
    assert exact > 50


def test_an_export_to_a_filer_sets_modes_and_narrows_them_for_lists(lab):
    """Each file there shows an NFSv4 list, which no POSIX list can replace."""
    client = lab.client("root", user="0:0")
    client.plain("umask 022; mkdir -p tree/sub; echo text | tee tree/sub/plain >tree/denied; setfacl -m u:1002:- tree/denied")
    local(f"cc -shared -fPIC -o filer.so {PROGRAMS}/nfs4_destination.c", lab.scratch)
    for _ in range(2):
        errors = local(f"LD_PRELOAD=$PWD/filer.so {BIN}/ahead export {client.mount}/tree filer", lab.scratch).errors
        assert "Left out access lists (ACLs), which the copy cannot hold: 1" in errors
        assert local("stat -c %a sub sub/plain denied", lab.scratch / "filer").output == "755\n644\n600\n"
