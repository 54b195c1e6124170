"""Keeps track of who has yet to be told that a new incarnation lost events."""

from __future__ import annotations

from threading import Thread, current_thread
from weakref import WeakKeyDictionary, WeakSet

from ._errors import SealedError


class Losses:
    """Not safe for concurrent use."""

    def __init__(self) -> None:
        self._count, self._why = 0, ""
        self.told = 0
        """How many losses some flush has raised."""
        # The seq of each thread's newest state, and the threads that have lost one.
        self._states: WeakKeyDictionary[Thread, int] = WeakKeyDictionary()
        self._losers: WeakSet[Thread] = WeakSet()

    @property
    def untold(self) -> str | None:
        """The cause of a loss that no flush has raised yet."""
        return f"events were lost: {self._why}" if self._count > self.told else None

    def note_state(self, seq: int) -> None:
        self._states[current_thread()] = seq

    def note_loss(self, saved: int, why: str) -> None:
        self._count, self._why = self._count + 1, why
        self._losers.update(t for t, seq in self._states.items() if seq > saved)

    def renumber(self, saved: int) -> None:
        """Follows the events after the one saved into a new incarnation."""
        self._states.update({t: seq - saved for t, seq in self._states.items()})

    def restart(self) -> None:
        self._states.clear()

    def check(self, told: int, final: bool) -> None:
        """Ends a flush that began when told had this value.

        What a final one raises, every later one does too.
        """
        thread = current_thread()
        if self._count > told or thread in self._losers:
            if not final:
                self.told = self._count
                self._losers.discard(thread)
            raise SealedError(self._why)
