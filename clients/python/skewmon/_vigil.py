"""Tells whether the run that has a name lives, from the positions in refusals."""

from __future__ import annotations

# How long the events of a run that has died may go on being saved.
_IN_FLIGHT_FOR = 500_000_000
# How long a run must be seen to save nothing. One whose number says that it is the
# newer may only be idle or cut off, and gets longer.
_DEAD_AFTER, _NEWER_DEAD_AFTER = 4_000_000_000, 60_000_000_000


class Vigil:
    def __init__(self) -> None:
        self._incarnation = self._next_seq = 0
        # The times of the first and the newest look, and that seen without progress.
        self._began = self._last = self._idle = 0
        self.lives = False

    def dead(self, since: int) -> bool:
        """Is given the time of the run's first event, by this process's clock.

        A number that is a start time, on a clock like this one, is no later.
        """
        newer = self._incarnation * 1000 <= since + _IN_FLIGHT_FOR
        return self._idle >= (_NEWER_DEAD_AFTER if newer else _DEAD_AFTER)

    def look(self, incarnation: int, next_seq: int, now: int) -> None:
        if incarnation != self._incarnation:
            self._began, self._idle, self.lives = now, 0, False
        elif next_seq != self._next_seq:
            self._idle, self.lives = 0, self._last - self._began >= _IN_FLIGHT_FOR
        else:
            # A long time without an answer may be an outage, in which nobody saves.
            self._idle += min(now - self._last, _IN_FLIGHT_FOR)
        self._incarnation, self._next_seq, self._last = incarnation, next_seq, now
