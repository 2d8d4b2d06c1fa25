"""Looks for one order of all steps that keeps each lane's order and real time, and gives every result.

This is Wing and Gong's search, with Lowe's memory of the states already tried. Lanes' own order
has to be added, because operations that run ahead overlap in real time.
"""
from math import inf

from .model import START, apply

THINGS = {thing: place for place, thing in enumerate(START)}


class TooHard(Exception):
    pass


class Search:
    def __init__(self, lanes, final_log):
        self.lanes, self.final_log = lanes, tuple(final_log)
        self.readers = {}  # of each value that is written only once: (lane, place)
        for lane, steps in enumerate(lanes):
            for place, step in enumerate(steps):
                if step.action == "read" and step.end < inf and isinstance(step.result, str) and step.result != "255":
                    self.readers.setdefault((step.thing, step.result), []).append((lane, place))
        self.furthest = (0,) * len(lanes)

    def explains(self, budget):
        tried, stack = set(), [(self.furthest, tuple(START.values()))]
        while stack:
            places, state = stack.pop()
            places = self._after_looks(places, state)
            if (places, state) in tried:
                continue
            tried.add((places, state))
            if len(tried) > budget:
                raise TooHard
            if all(step.end == inf for _, step in self._next(places)):
                return True
            self.furthest = max(self.furthest, places, key=sum)
            stack += reversed(list(self._moves(places, state)))
        return False

    def stuck_at(self):
        return [step.label for _, step in self._next(self.furthest) if step.end < inf]

    def _next(self, places):
        return [(lane, steps[place]) for lane, (steps, place) in enumerate(zip(self.lanes, places))
                if place < len(steps)]

    def _due(self, places):
        """Nothing goes before a step that had ended when it started."""
        steps = self._next(places)
        horizon = min((step.end for _, step in steps), default=inf)
        return [(lane, step) for lane, step in steps if step.start <= horizon]

    def _after_looks(self, places, state):
        """A step that changes nothing can as well be taken as soon as it fits."""
        while fitting := [lane for lane, step in self._due(places)
                          if step.only_looks and apply(step, state[THINGS[step.thing]])[1] == step.result]:
            places = tuple(place + (lane in fitting) for lane, place in enumerate(places))
        return places

    def _moves(self, places, state):
        for lane, step in sorted(self._due(places), key=lambda due: due[1].end):
            slot = THINGS[step.thing]
            after, result = apply(step, state[slot])
            if step.only_looks or step.result not in (None, result) or self._hopeless(step, places, state[slot], after):
                continue
            moved = places[:lane] + (places[lane] + 1,) + places[lane + 1:]
            yield moved, state[:slot] + (after,) + state[slot + 1:]
            if step.action == "increment" and step.argument is None and step.result is None:  # the lock was taken
                yield moved, state

    def _hopeless(self, step, places, before, after):
        if step.action in ("append", "place"):
            return after != self.final_log[:len(after)]
        return step.action == "write" and any(places[lane] <= place
                                              for lane, place in self.readers.get((step.thing, before), ()))


def objection(lanes, final_log, budget=4_000_000):
    """None if some order explains the lanes. Each thing is tried alone first, which says best what is wrong."""
    for thing in THINGS:
        search = Search([[step for step in steps if step.thing == thing] for steps in lanes], final_log)
        if not search.explains(budget):
            return f"no order explains {thing}; none can follow of {search.stuck_at()}"
    search = Search(lanes, final_log)
    if not search.explains(budget):
        return f"no one order explains all files together; none can follow of {search.stuck_at()}"
    return None
