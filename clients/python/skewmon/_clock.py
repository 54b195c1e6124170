"""Reads the clock, notices when it steps, and keeps bounds on its error."""

from __future__ import annotations

import functools
import logging
import os
import sys
import threading
import time
from typing import Callable, NamedTuple, Optional

from ._stamp import MAX_TIME

OffsetSource = Callable[[], Optional[tuple[int, int]]]
"""Bounds the clock minus true time now, in ns. None says that nothing is known."""

UNBOUNDED = MAX_TIME // 4

# The smallest move of wall against monotonic time that counts as a step.
LEAST_STEP = 20_000 + round(
    1e9 * sum(time.get_clock_info(c).resolution for c in ("time", "monotonic"))
)
_REREADS = 3
_WANDER_PER_MILLION = 50
_READ_OFFSET_EVERY = 1.0
# A source that has not answered for so many ns hangs, and its last word is void.
_OFFSET_EXPIRES = 6_000_000_000
# A steady clock that has gone back by less is waited for. Cores disagree by far less,
# and to skip each such dip would make it run fast, which gives false bounds.
_LONGEST_HOLD = 10_000_000

_log = logging.getLogger("skewmon")


class Ratchet:
    """Makes a clock rise at every reading, though some kernels let theirs go back.

    It then seems to have stopped for a moment, which only widens bounds.
    """

    def __init__(self, source: Callable[[], int]) -> None:
        self._source, self._shift, self._latest = source, 0, 0
        self.unlock()

    def unlock(self) -> None:
        """Frees it from a thread that a fork has left behind."""
        self._lock = threading.RLock()

    def read(self) -> int:
        with self._lock:
            now = self._source() + self._shift
            if self._latest - now > _LONGEST_HOLD:
                self._shift += self._latest - now
            self._latest = max(now, self._latest + 1)
            return self._latest


if sys.platform == "linux":
    _steady = Ratchet(
        functools.partial(time.clock_gettime_ns, time.CLOCK_MONOTONIC_RAW)
    )
else:
    _steady = Ratchet(time.perf_counter_ns)
if sys.platform != "win32":
    os.register_at_fork(after_in_child=_steady.unlock)

steady_ns = _steady.read
"""Reads a monotonic clock whose rate no time daemon changes."""


class Reading(NamedTuple):
    """A wall time, read between two monotonic times and two steady ones.

    The monotonic clock is slewed with the wall clock, and so shows its steps.
    The cluster measures it by the steady one.
    """

    wall: int
    before: int
    after: int
    steady: tuple[int, int] = (0, 0)

    def step_since(self, earlier: Reading) -> int:
        """The least that the wall clock must have jumped. Preemption only hides it."""
        passed = self.wall - earlier.wall
        least, most = self.before - earlier.after, self.after - earlier.before
        step = passed - min(max(passed, least), most)
        return step if abs(step) >= LEAST_STEP else 0


class Clock(NamedTuple):
    wall: Callable[[], int] = time.time_ns
    monotonic: Callable[[], int] = time.monotonic_ns
    steady: Callable[[], int] = steady_ns

    def read(self) -> Reading:
        for _ in range(_REREADS):
            first, before, wall = self.steady(), self.monotonic(), self.wall()
            after, last = self.monotonic(), self.steady()
            if last - first < LEAST_STEP:
                break
        return Reading(min(max(wall, 0), MAX_TIME), before, after, (first, last))


class Offsets:
    """Holds the newest bounds from a source, so that no event waits for it."""

    def __init__(self, source: OffsetSource, clock: Clock) -> None:
        self._source, self._clock = source, clock
        # A source that fails at once is a mistake in the set-up, and raises.
        self._newest = clock.read(), self._read()

    def _read(self) -> tuple[int, int] | None:
        if (bounds := self._source()) is None:
            return None
        lo, hi = bounds
        return (_clamp(lo), _clamp(hi)) if lo <= hi else None

    def refresh(self) -> None:
        taken = self._clock.read()
        try:
            self._newest = taken, self._read()
        except Exception as error:  # noqa: BLE001 - any failure means no bounds
            if self._newest[1] is not None:
                _log.warning("skewmon: the clock's bounds are unknown: %s", error)
            self._newest = taken, None

    def refresh_until(self, stop: threading.Event) -> None:
        while not stop.wait(_READ_OFFSET_EVERY):
            self.refresh()

    def at(self, now: Reading) -> tuple[int, int]:
        """The bounds, widened by what the clock may have done since they were read."""
        taken, bounds = self._newest
        if bounds is None or now.after - taken.before > _OFFSET_EXPIRES:
            return -UNBOUNDED, UNBOUNDED
        wander = abs(now.after - taken.before) * _WANDER_PER_MILLION // 1_000_000
        slack = LEAST_STEP + wander + abs(now.step_since(taken))
        return _clamp(bounds[0] - slack), _clamp(bounds[1] + slack)


def _clamp(offset: int) -> int:
    return int(min(max(offset, -UNBOUNDED), UNBOUNDED))
