"""Looks for one order of all steps that keeps each worker's order and real time, and gives every result.

This is Wing and Gong's search, with Lowe's memory of the states already tried. Workers' own order
has to be added, because operations that run ahead overlap in real time. Each thing is searched alone,
which tells the search of them all together which steps may come next, and which need no trying in both orders.
test_audit.py holds all that against plainly trying every order.
"""
import sys
from dataclasses import replace
from itertools import pairwise, takewhile
from math import inf

from .model import START, apply
from .plan import EMPTY

sys.setrecursionlimit(max(sys.getrecursionlimit(), 5000))  # one level for each step of a case


class TooHard(Exception):
    pass


class Budget:
    def __init__(self, states):
        self.left = states

    def spend(self):
        self.left -= 1
        if self.left < 0:
            raise TooHard


def _with(values, index, value):
    return values[:index] + (value,) + values[index + 1:]


class Search:
    """A state is each worker's place, and what is held. A worker may stop before any step that has no end."""

    def __init__(self, workers, budget):
        self.workers, self.budget, self._known = workers, budget, {}
        self.furthest = (0,) * len(workers)

    def can_finish(self, places, held):
        if (known := self._known.get((places, held))) is None:
            self.budget.spend()
            self.furthest = max(self.furthest, places, key=sum)
            due = self.due(places)
            known = all(step.end == inf for _, step in self._next(places))
            for state in self._moves(places, held, due) if due and not known else ():
                if known := self.can_finish(*state):
                    break
            self._known[places, held] = known
        return known

    def due(self, places):
        """Workers' next steps, by their ends. Nothing goes before a step that had ended when it started."""
        steps = sorted(self._next(places), key=lambda pair: pair[1].end)
        return [(worker, step) for worker, step in steps if step.start <= steps[0][1].end]

    def stuck_at(self):
        return [step.label for _, step in self._next(self.furthest) if step.end < inf]

    def _next(self, places):
        return [(worker, steps[place]) for worker, (steps, place) in enumerate(zip(self.workers, places)) if place < len(steps)]


class Alone(Search):
    """The steps on one thing."""

    def __init__(self, thing, workers, final_log, budget):
        super().__init__([[step for step in steps if step.thing == thing] for steps in workers], budget)
        self.start, self.final_log = (self.furthest, START[thing]), tuple(final_log)
        self.readers = {}  # of each value that is written only once: (worker, place)
        for worker, steps in enumerate(self.workers):
            for place, step in enumerate(steps):
                if step.action == "read" and step.end < inf and step.result != EMPTY:
                    self.readers.setdefault(step.result, []).append((worker, place))

    def outcomes(self, places, held, worker, step):
        after, result = apply(step, held)
        if step.result in (None, result) and not self._hopeless(step, places, held, after):
            yield (moved := _with(places, worker, places[worker] + 1)), after
            if step.action == "increment" and step.argument is None and step.result is None:  # the lock was taken
                yield moved, held

    def _moves(self, places, held, due):
        """A step that changes nothing can as well be taken as soon as it fits."""
        moves = [(step, state) for worker, step in due for state in self.outcomes(places, held, worker, step)]
        return [state for step, state in moves if step.only_looks][:1] or [state for _, state in moves]

    def _hopeless(self, step, places, before, after):
        if step.action in ("append", "place"):
            return after != self.final_log[:len(after)]
        return step.action == "write" and any(places[worker] <= place for worker, place in self.readers.get(before, ()))


class Together(Search):
    """What is held is the state of each thing's own search."""

    def __init__(self, things, workers, budget):
        super().__init__(workers, budget)
        self.things, self.slots = things, {thing: slot for slot, thing in enumerate(things)}
        self.start = self.furthest, tuple(alone.start for alone in things.values())

    def _outcomes(self, held, worker, step):
        """Those after which the step's thing can still come to its end."""
        alone, slot = self.things[step.thing], self.slots[step.thing]
        return (_with(held, slot, state) for state in alone.outcomes(*held[slot], worker, step) if alone.can_finish(*state))

    def _moves(self, places, held, due):
        looks = (pair for pair in due if pair[1].only_looks and any(self._outcomes(held, *pair)))
        look = next(looks, None)
        for worker, step in [look] if look else self._rivals(places, held, due):
            for after in self._outcomes(held, worker, step):
                yield _with(places, worker, places[worker] + 1), after

    def _rivals(self, places, held, due):
        """The most urgent worker, those that could get to its next thing before it, and so on. The others can wait."""
        rivals = [due[0][0]]
        for worker in rivals:
            thing = self.workers[worker][places[worker]].thing
            rivals += [other for other, step in self.things[thing].due(held[self.slots[thing]][0])
                       if other not in rivals and any(self._outcomes(held, other, step))]
        return [(worker, step) for worker, step in due if worker in rivals]


def _narrowed(workers, final_log):
    """Shortens the time in which each step may have happened, by the steps that must come before and after it.
    So an unreported write that somebody saw gets an end, and a worker stops at an append that was not saved."""
    entry_before = dict(zip(final_log[1:], final_log))

    def appends(step):
        return step.action in ("append", "place")

    def needs(step):
        if step.action == "read":
            return step.thing, step.result[-1] if step.thing == "log" and step.result else step.result
        return "log", appends(step) and entry_before.get(step.argument)

    def possible(step):
        return step.end < inf or not appends(step) or step.argument in final_log

    workers = [[(step, [step.start, step.end]) for step in takewhile(possible, steps)] for steps in workers]
    makers = {(step.thing, step.argument): window for steps in workers for step, window in steps
              if appends(step) or step.action == "write" and step.argument != EMPTY}
    in_order = [(early, late) for steps in workers for (_, early), (_, late) in pairwise(steps)]
    in_order += [(makers[needs(step)], window) for steps in workers for step, window in steps if needs(step) in makers]
    while loose := [(early, late) for early, late in in_order if early[0] > late[0] or early[1] > late[1]]:
        for early, late in loose:
            late[0], early[1] = max(early[0], late[0]), min(early[1], late[1])
    return [[replace(step, start=start, end=end) for step, (start, end) in steps] for steps in workers]


def objection(workers, final_log, states=4_000_000):
    """None if some order explains the workers. Each thing is tried alone first, which says best what is wrong."""
    workers, budget = _narrowed(workers, final_log), Budget(states)
    things = {thing: Alone(thing, workers, final_log, budget) for thing in START}
    for what, search in {**things, "all files together": Together(things, workers, budget)}.items():
        if not search.can_finish(*search.start):
            return f"no order explains {what}; none can follow of {search.stuck_at()}"
    return None
