import os
import re
import signal
import threading

import pytest
from harness import PROGRAMS, Defect, Lab, local
from harness.outage import LabBesideOutage

pytest_plugins = ["harness.durations", "pytester"]

# TSan loses count, and says so, when libfuse cancels its threads as the daemon stops.
DEFECT = re.compile(r"internal error at|terminate called|runtime error:|Sanitizer(?!: thread T\d+ +finished with ignores)")
NEVER_EXCUSED = (Defect, NameError, TypeError, AttributeError, ImportError)

# A shell that starts the tests in the background leaves these ignored, and every job would inherit that.
for number in signal.SIGINT, signal.SIGQUIT, signal.SIGHUP:
    if signal.getsignal(number) == signal.SIG_IGN:
        signal.signal(number, lambda *_: None)


def first_defect(logs):
    for part, log in logs.items():
        if found := DEFECT.search(log):
            return f"a defect in {part}", log[log.rfind("\n", 0, found.start()) + 1:][:8000]


def lab_options(test):
    return {name: value for marker in reversed(list(test.iter_markers("lab"))) for name, value in marker.kwargs.items()}


@pytest.fixture
def lab(request):
    """One server, unless the test is marked as in @pytest.mark.lab(servers=3).

    Clients take read leases, unless the mark says leases=False. If it says nothing, AHEAD_LEASES=off in the environment turns
    them off, and AHEAD_VM=1 gives the clients a virtual machine's defaults.
    With AHEAD_GROUP_DOWN=on, or the mark's group_down=True, a lab of one server has a second group, which is down."""
    options = lab_options(request.node)
    is_single = options.get("servers", 1) == 1
    kind = LabBesideOutage if options.pop("group_down", os.environ.get("AHEAD_GROUP_DOWN") == "on" and is_single) else Lab
    if "leases" not in options:
        options["is_virtual"] = os.environ.get("AHEAD_VM") == "1"
        options["leases"] = os.environ.get("AHEAD_LEASES") != "off"
        options["outages_outlast_leases"] = options["leases"] and not options["is_virtual"]
    seconds = options.pop("seconds", 240)
    preload = options.pop("preload", None)
    with kind(**options) as started:
        if preload:
            local(f"cc -shared -fPIC -o preload.so {PROGRAMS / preload}", started.scratch)
            started.launcher = ["env", f"LD_PRELOAD={started.scratch}/preload.so"]
        # Nothing else frees a test that hangs inside a call on the mount.
        watchdog = threading.Timer(seconds, started.down)
        watchdog.start()
        yield started
        hung = not watchdog.is_alive()
        watchdog.cancel()
        logs = started.logs()
    if defect := first_defect(logs):
        raise Defect(": ".join(defect))
    assert not hung, f"the lab was taken down after {seconds} s"


def pytest_configure(config):
    config.addinivalue_line("markers", "both_ways: given to every test whose lab follows AHEAD_LEASES and AHEAD_VM")


def pytest_addoption(parser):
    parser.addoption("--count", type=int, default=1, help="run each test that many times")


@pytest.fixture
def repetition():
    pass


def pytest_generate_tests(metafunc):
    if (count := metafunc.config.getoption("count")) > 1:
        metafunc.fixturenames.append("repetition")
        metafunc.parametrize("repetition", range(count), indirect=True, ids=lambda number: f"run{number}")


def case_of(item):
    """The id of a test's parameters, without the number that --count adds."""
    return re.sub(r"\brun\d+(-|$)", "", item.callspec.id).rstrip("-") if hasattr(item, "callspec") else None


def pytest_itemcollected(item):
    if "lab" in item.fixturenames and "leases" not in lab_options(item):
        item.add_marker(pytest.mark.both_ways)


def pytest_collection_modifyitems(items):
    """A test that is marked as in @pytest.mark.known_bug("order8") shows one of the known issues, and must fail.

    `controls` names the cases, by their ids, that pass in spite of the bug. With `race=True` the others may pass by chance."""
    for item in items:
        for marker in item.iter_markers("known_bug"):
            if case_of(item) not in marker.kwargs.get("controls", ()):
                item.add_marker(pytest.mark.xfail(reason=f"known bug {marker.args[0]}", strict=not marker.kwargs.get("race")))
                break


def gist(text, most=15):
    """The last lines, where those that differ only in their numbers count as one."""
    alike = {}
    for line in text.splitlines():
        shape = re.sub(r"\d+", "", line)
        alike[shape] = (*alike.pop(shape, ()), line)
    return "\n".join(lines[-1] + f"  [{len(lines)} such]" * (len(lines) > 1) for lines in list(alike.values())[-most:])


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """A known bug excuses only its own test's failure: no defect, no slip in the test, and no fixture that breaks.

    A failure's cause comes first and briefly, since records of test runs get cut."""
    report = (yield).get_result()
    if hasattr(report, "wasxfail") and call.excinfo and (call.when != "call" or call.excinfo.errisinstance(NEVER_EXCUSED)):
        report.outcome = "failed"
        del report.wasxfail
    if report.when == "call" and report.failed:
        logs = item.funcargs["lab"].logs() if "lab" in item.funcargs else {}
        report.sections = [*filter(None, [first_defect(logs)]),
                           *((title, gist(text, 30)) for title, text in report.sections),
                           *((f"log of {part}", gist(log)) for part, log in logs.items())]


def pytest_unconfigure(config):
    reporter = config.pluginmanager.get_plugin("terminalreporter")
    if reporter and not hasattr(config, "workerinput"):
        def tests(*outcomes):
            return {report.nodeid for outcome in outcomes for report in reporter.stats.get(outcome, [])}
        failed = tests("failed", "error")
        print(f"{len(tests('passed') - failed)} passed, {len(failed)} failed")
