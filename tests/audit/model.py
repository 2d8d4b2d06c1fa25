"""A case on a server that every call waits for: each operation as atomic steps on single objects."""
from dataclasses import dataclass
from math import inf

from . import plan

START = {**dict.fromkeys([*plan.REGISTERS, plan.HEAVY], plan.FIRST_VALUE),
         "log": (), "names": frozenset(), **dict.fromkeys([*plan.COUNTERS, plan.SLATE], (0, None))}  # a number, and its holder


@dataclass(frozen=True)
class Step:
    """It happened between `start` and `end`. With no `end`, it was never reported, and may not have happened."""
    thing: str
    action: str
    argument: object
    result: object  # None: any
    start: float
    end: float
    label: str

    @property
    def only_looks(self):
        return self.action in ("read", "probe", "size") or self.result == "no"


def _size(log):
    return str(sum(len(entry) + 1 for entry in log))


def apply(step, state):
    """Returns the thing's next state, and the result."""
    argument = step.argument
    match step.action:
        case "read" if step.thing in plan.COUNTERS:
            return state, f"{state[0]:03}"
        case "read":
            return state, state
        case "size":
            return state, _size(state)
        case "write":
            return argument, "yes"
        case "append":
            return state + (argument,), "yes"
        case "place":
            return state + (argument,), _size(state + (argument,))
        case "probe":
            return state, "yes" if argument in state else "no"
        case "create":
            return state | {argument}, "no" if argument in state else "yes"
        case "remove":
            return state - {argument}, "yes" if argument in state else "no"
        case "move":
            return (state - {argument[0]} | {argument[1]}, "yes") if argument[0] in state else (state, "no")
        case "lock":
            return (state, "no") if state[1] else ((state[0], argument), "yes")
        case "increment":
            return ((state[0] + 1, state[1]), f"{state[0] + 1:03}") if state[1] == argument else (state, "no")
        case "unlock":
            return (state[0], None) if state[1] == argument else state, "yes"


def _calls(operation, result, derived):
    """(thing, action, argument, result) for each step. `derived` has the values that reached the log."""
    kind, number, *arguments = operation
    name = arguments[0] if arguments else None
    items = None if result is None else tuple(filter(None, result.split(",")))
    match kind:
        case "get":
            return [(name, "read", None, result)]
        case "weigh":
            return [(plan.HEAVY, "read", None, result)]
        case "heave":
            return [(plan.HEAVY, "write", number, result)]
        case "log":
            return [("log", "read", None, items)]
        case "size":
            return [("log", "size", None, result)]
        case "list":
            return [("names", "read", None, None if items is None else frozenset(items))]
        case "put" | "swap" | "set":
            return [(name, "write", number, result)]
        case "clobber":
            return [(name, "write", plan.EMPTY, result), (name, "write", number, result)]
        case "append" | "haul":
            return [("log", "append", number, result)]
        case "place":
            return [("log", "append" if result == "yes" else "place", number, result)]
        case "probe" | "create" | "remove":
            return [("names", kind, name, result)]
        case "move":
            return [("names", kind, tuple(arguments), result)]
        case "count" if result == "no":
            return [("count", "lock", number, "no")]
        case "count":
            return [("count", "lock", number, result and "yes"), ("count", "increment", number, result),
                    ("count", "unlock", number, None)]
        case _ if kind in (*plan.COUNTERS, plan.SLATE):  # a dead holder's lock lingers, so "no" says nothing
            return [] if result == "no" else [(kind, "increment", None, result)]
        case "derive":
            value = result.split()[0] if result else derived.get(number, "?")
            return [(name, "read", None, value), ("log", "append", f"{number}={value}", None)]


def steps_of(worker, name, runs_ahead, earliest, final_log):
    """A job that ran ahead and died may have had any number of its unreported operations saved."""
    derived = dict(entry.split("=") for entry in final_log if "=" in entry)
    reports, steps = worker["reports"], []
    operations = worker["operations"] if runs_ahead else worker["operations"][:len(reports) + 1]
    for index, operation in enumerate(operations):
        _, start, end, result = reports[index] if index < len(reports) else (index, earliest, inf, None)
        label = f"{name}.{index} {':'.join(operation)} -> {result}"
        for call in _calls(operation, result, derived):
            step = Step(*call, start, end, label)
            if not (step.only_looks and step.result is None):
                steps.append(step)
    return steps
