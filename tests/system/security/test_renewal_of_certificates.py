"""A daemon renews its certificate while that is valid and not revoked (P352), and the metrics name those that end soon."""
import functools
import shutil
import time

import pytest
from harness import PROGRAMS, ahead, eventually, local
from harness.own_disks import needs_root
from harness.rigs.host import ALICE, Login
from harness.rigs.standby import metrics_of

DAY = 86400
pytestmark = pytest.mark.unsanitized


def age(lab, client, left, days=731):
    """Makes its certificate one that was issued for `days`, and has `left` seconds to go. Returns when it ends."""
    client.daemon("stop")
    own, authority = client.folder / "credentials", lab.folder / "authority/users-ca"
    local(f"""cc -shared -fPIC -DSECONDS_AGO={days * DAY - left} -o clock.so {PROGRAMS}/yesterday.c
        openssl x509 -x509toreq -copy_extensions copy -in {own}/cert.pem -key {own}/key.pem -out request
        LD_PRELOAD=./clock.so openssl x509 -req -copy_extensions copy -in request -CA {authority}.pem -CAkey {authority}.key \\
            -days {days} -set_serial {serial_of(client)} -out {own}/cert.pem""", lab.scratch)
    return time.time() + left


def serial_of(client):
    return int(local(f"openssl x509 -noout -serial -in {client.folder}/credentials/cert.pem").output.split("=")[1], 16)


def renewal_of(client):
    return client.folder / "credentials/renewal.pem"


def ending(lab):
    return {int(name.split('"')[1]): end for name, end in metrics_of(lab.server_config(1)["metrics"]).items()
            if name.startswith("ahead_certificate_end_seconds") and not name.endswith('"1"}')}  # that one is the server's


def renewed_and_then_expired(lab, client):
    """The renewal is fetched with days to spare. It is for the serial number, which the certificate keeps."""
    age(lab, client, 5 * DAY), client.daemon("start")
    eventually(renewal_of(client).exists)
    age(lab, client, -DAY)


@pytest.mark.parametrize("kind", ["a user", pytest.param("a shared host", marks=needs_root)])
def test_a_renewed_certificate_outlasts_its_own_end_and_can_still_be_revoked(lab, kind):
    lab.client("centre", user="0:0").plain("chmod 777 .")
    settings = ["patience = '2s'"]
    make = functools.partial(lab.client, user="1002:1002") if kind == "a user" else lab.shared_host
    client = make("eve", settings=settings)
    renewed_and_then_expired(lab, client)
    client.daemon("start")
    user = client if kind == "a user" else Login(client, ALICE)
    user.plain("echo after >file")
    assert ending(lab)[serial_of(client)] > time.time() + 700 * DAY
    ahead(f"user revoke {lab.folder} {serial_of(client)}")
    late = f"echo revoked >{client.mount}/file"
    assert (local(late, status=None) if kind == "a user" else user.plain(late, None)).status != 0
    assert ending(lab) == {}


def test_a_running_daemon_works_on_past_the_end_of_its_first_certificate(lab):
    office = lab.client("office")
    end = age(lab, office, 20)
    office.daemon("start")
    eventually(renewal_of(office).exists)
    for number in range(10**6):
        office.plain(f"echo {number} >file; sync file; sleep 0.3")
        if time.time() > end + 2:
            break
    assert lab.client("centre").plain("cat file").output == f"{number}\n"


@pytest.mark.parametrize("left, days", [(5 * DAY, 90), (400 * DAY, 731)], ids=["a fixed term", "not yet due"])
def test_no_other_certificate_is_renewed_and_one_that_ends_soon_is_named(lab, left, days):
    office, due = lab.client("office"), lab.client("due")
    end = age(lab, office, left, days)
    age(lab, due, 300 * DAY)
    office.daemon("start"), office.plain("ls"), due.daemon("start")
    eventually(renewal_of(due).exists)
    assert not renewal_of(office).exists()
    assert ending(lab) == ({serial_of(office): pytest.approx(end, abs=100)} if days == 90 else {})


@pytest.mark.parametrize("forgery", ["none", "another user's", "signed by its holder", "signed by a stranger",
                                     "for a fixed term"])
def test_only_a_servers_renewal_of_that_very_certificate_counts(lab, forgery):
    office, other = lab.client("office"), lab.client("other")
    renewed_and_then_expired(lab, other), renewed_and_then_expired(lab, office)
    own = office.folder / "credentials"
    sign = f"""openssl x509 -x509toreq -in {own}/renewal.pem -key {own}/key.pem -out request
        openssl x509 -req -in request -days 700 -set_serial 7 -out forged.pem"""
    if forgery == "another user's":
        shutil.copy(renewal_of(other), renewal_of(office))
    elif forgery == "signed by its holder":
        local(f"{sign} -CA {own}/cert.pem -CAkey {own}/key.pem; cat forged.pem {own}/cert.pem >{own}/renewal.pem", lab.scratch)
    elif forgery == "signed by a stranger":
        local(f"""{sign} -CA {own}/cert.pem -CAkey {own}/key.pem
            cat forged.pem {lab.folder}/server-1/credentials/cert.pem >{own}/renewal.pem""", lab.scratch)
    elif forgery == "for a fixed term":
        age(lab, office, -DAY, days=90)
    # The daemon would refuse such credentials by itself, so another program offers them to the server.
    answer = local(f"""sleep 2 | openssl s_client -connect {lab.server_config(1)['listen']} \\
        -cert {own}/cert.pem -key {own}/key.pem -cert_chain {own}/renewal.pem 2>&1""", status=None).output
    assert ("alert certificate expired" in answer) == (forgery != "none"), answer
