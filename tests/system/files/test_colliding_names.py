"""Names on the share that are chosen to collide, or that several clients fight over."""
import os
import struct
from collections import Counter

from harness import PYTHON
from harness.stale import PAUSE, Stale

# As a name's last word, this erased all before it from the first version's hash.
ERASER = struct.pack("<Q", 0xD1B54A32D192ED03)


def python(text):
    return f"{PYTHON} -u -c '{text}'"


def test_guesses_about_names_with_one_hash_are_all_checked(lab):
    first, second = ((word + ERASER).hex() for word in (b"AAAAAAAA", b"BBBBBBBB"))
    looks = python(f'import os; print([os.path.exists(bytes.fromhex(name)) for name in ("{first}", "{second}")])')
    job = Stale(lab, f"ls >/dev/null; {PAUSE}; {looks}", change=python(f'open(bytes.fromhex("{second}"), "w")')).heal()
    assert job.output == "[False, True]\n"


def test_a_listing_has_every_name_whatever_its_hash(lab):
    client = lab.client("client")
    client.run(python(f'for n in range(3000): open(b"%08d" % n + bytes.fromhex("{ERASER.hex()}"), "w")'))
    assert len(os.listdir(client.mount)) == 3000
    assert client.run(python('import os; names = os.listdir(b"."); print(len(names), len(set(names)))')).output == "3000 3000\n"


def test_clients_that_race_to_make_one_link_get_it_or_eexist(lab):
    clients = [lab.client(f"c{n}", rtt) for n, rtt in enumerate(("2ms", "10ms", "20ms"))]
    clients[0].run("mkdir links; : >source")
    # By number, as a job does when it has to wait.
    folder = f".ahead-inodes/{(clients[0].mount / 'links').stat().st_ino}"
    jobs = [client.start_plain(python(f"""import errno, os, time
for i in range(40):
    time.sleep(0.1 - time.time() % 0.1)
    try:
        os.link("source", "{folder}/%d" % (time.time() * 10 + 0.5)); print("made")
    except OSError as error:
        print(errno.errorcode[error.errno])""")) for client in clients]
    seen = Counter(word for job in jobs for word in job.finish().output.split())
    assert set(seen) == {"made", "EEXIST"} and seen["made"] == len(os.listdir(clients[0].mount / "links"))
