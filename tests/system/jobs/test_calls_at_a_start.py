"""What runtimes and libc do on descriptors that they have just opened: see runtime/syscalls/unseen_descriptions.h."""
import pytest
from harness import local
from harness.rigs.guess import guessing_python
from harness.stale import NEW, OLD, Stale

# Each prints what it finds, and then changes what it can.
CALLS = {
    "addresses": "print(socket.if_nameindex(), socket.getaddrinfo('localhost', 1, flags=socket.AI_ADDRCONFIG))",
    "route": """(probe := socket.socket(type=socket.SOCK_DGRAM)).connect(("127.0.0.1", 9)), print(probe.getsockname()[0])""",
    "core filter": """with open("/proc/self/coredump_filter", "r+") as file: print(file.read()), file.seek(0), file.write("0x7")
print(open("/proc/self/coredump_filter").read())""",
    "epoll": """try: select.epoll().unregister(socket.socket().detach())
except OSError as error: print(error.errno)""",
}


@pytest.mark.parametrize("calls", CALLS)
def test_such_calls_go_ahead_with_the_link_cut_and_are_undone(lab, calls):
    """P26. With relayed output, since a look after any other would have to wait for it."""
    start = "import encodings.idna; socket.getaddrinfo('localhost', 1)\n"
    expected = local(guessing_python(lab, start + CALLS[calls]), lab.scratch).output
    stale = Stale(lab, guessing_python(lab, f"""{start}pause(); word = open("header").read().strip()
{CALLS[calls]}
while word == "{OLD}": pass
print(word)"""), "--relay-output", spinning=1)
    assert stale.heal().output == f"{expected}{NEW}\n"
