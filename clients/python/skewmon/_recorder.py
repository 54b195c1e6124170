"""Turns calls into events, and keeps them until saved. It has no threads or I/O."""

from __future__ import annotations

import json
from collections import deque
from collections.abc import Mapping
from dataclasses import replace

from ._clock import Clock, Offsets
from ._errors import OverloadedError
from ._stamp import MAX_TIME, Stamp
from ._state import Value, encode_state, to_json

MAX_SENDERS = 1024
# The HLC's counter carries here, so that it stays in range whatever was received.
_MAX_COUNTER = 1 << 32
# This leaves a receiver's HLC room to rise above a stamp's.
_LATEST_HLC = MAX_TIME - (1 << 40)


class Recorder:
    def __init__(
        self, name: str, buffer: int, clock: Clock, offsets: Offsets | None = None
    ) -> None:
        self.name = name
        self._buffer, self._clock, self._offsets = buffer, clock, offsets
        self._reading = clock.read()
        # Microseconds stay exact in languages whose numbers are floats.
        self.incarnation = self._reading.wall // 1000 + 1
        self.saved = 0
        self.report_seq = 0
        """That of the newest event that is more than a heartbeat."""
        self.cited = 0
        """The last incarnation to give out a stamp after a state may have ended."""
        self.relayed = 0
        """The last incarnation to give out a stamp after it had recorded another's."""
        self._heard = False
        self.buffered = 0
        # The unsaved events, each without its process, incarnation and seq,
        # and with the state in force after it, if known.
        self._queue: deque[tuple[bytes, bytes | None]] = deque()
        self._in_force: bytes | None = None
        # Whether the first event only repeats the state of an earlier incarnation.
        self._repeats = False
        self._hlc = (0, 0)
        # The newest stamp from each sender since the last event.
        self._inbox: dict[tuple[str, int], Stamp] = {}
        # The program's state, if known, and whether it changed without an event.
        self._state: bytes | None = None
        self._gap = False

    @property
    def seq(self) -> int:
        return self.saved + len(self._queue)

    @property
    def has_room(self) -> bool:
        return self.buffered < self._buffer

    @property
    def owes_event(self) -> bool:
        """Whether something was reported that no event holds yet."""
        return self._gap or bool(self._inbox)

    def set(self, /, *mappings: Mapping[str, Value] | None, **fields: Value) -> None:
        # The old state is over even if the new one cannot be recorded.
        gap, self._gap, self._state = self._gap, True, None
        if len(mappings) > 1:
            raise TypeError("set takes one mapping at most")
        state = mappings[0] if mappings and mappings[0] is not None else {}
        self._state = encode_state({**state, **fields})
        if not self.has_room:
            raise OverloadedError(f"{self.buffered} bytes of events are not saved")
        self._record(self._state, gap)

    def stamp(self) -> Stamp:
        # A relay may use a reserve beyond the buffer.
        if self.seq == 0 or (self._inbox and self.buffered < 2 * self._buffer):
            self.beat()
        if self.report_seq > 1:
            self.cited = self.incarnation
        if self._heard:
            self.relayed = self.incarnation
        # If no event holds what the message passes on, the HLC that one would have had
        # contradicts the named event. What that relay could decide is then uncertain.
        wall = self._reading.wall
        hlc = self._next_hlc(wall) if self._inbox else self._hlc
        return Stamp(self.name, self.incarnation, self.seq, wall, hlc)

    def receive(self, stamp: Stamp) -> None:
        sender = stamp.process, stamp.incarnation
        if sender == (self.name, self.incarnation):
            return
        if stamp.hlc[0] > _LATEST_HLC:
            # It then contradicts its event, so the monitor does not rely on it.
            stamp = replace(stamp, hlc=(_LATEST_HLC, 0))
        if len(self._inbox) >= MAX_SENDERS and self.has_room:
            self.beat()
        known = self._inbox.get(sender)
        newer = known and (known.seq, known.hlc) < (stamp.seq, stamp.hlc)
        if newer or (not known and len(self._inbox) < MAX_SENDERS):
            self._inbox[sender] = stamp

    def beat(self) -> None:
        """Records that the state still holds, or after a gap what it has become."""
        self._record(self._state if self._gap else None, self._gap)

    def seal(self) -> None:
        self._record(None, self._gap, last=True)

    def _next_hlc(self, wall: int) -> tuple[int, int]:
        greatest, count = max([self._hlc, *(s.hlc for s in self._inbox.values())])
        if wall > greatest or count >= _MAX_COUNTER:
            return max(wall, greatest + 1), 0
        return greatest, count + 1

    def _record(self, state: bytes | None, gap: bool, last: bool = False) -> None:
        now = self._clock.read()
        stamps = self._inbox.values()
        hlc = self._next_hlc(now.wall)
        fields = {
            "steady": now.steady,
            "hlc": hlc,
            "received": [vars(s) for s in stamps],
            "offset": self._offsets and self._offsets.at(now),
            "step": now.step_since(self._reading),
            "gap": gap,
            "last": last,
        }
        text = to_json({"time": now.wall, **{k: v for k, v in fields.items() if v}})
        event = text[1:-1] + (b',"state":' + state if state else b"")
        self._reading, self._hlc = now, hlc
        if state or gap or last:
            self._in_force = state
        self._queue.append((event, self._in_force))
        self.buffered += len(event)
        if state or gap or stamps:
            self.report_seq = self.seq
        self._heard = self._heard or bool(stamps)
        self._gap, self._inbox = False, {}

    def oldest(self, limit: int = 1 << 20) -> list[bytes]:
        """The oldest unsaved events as JSON Lines: one, and more within limit bytes."""
        head = to_json({"process": self.name, "incarnation": self.incarnation})[:-1]
        lines: list[bytes] = []
        for seq, (event, _) in enumerate(self._queue, self.saved + 1):
            line = b'%b,"seq":%d,%b}\n' % (head, seq, event)
            limit -= len(line)
            if lines and limit < 0:
                break
            lines.append(line)
        return lines

    def earliest(self, lasting: int) -> tuple[int, bool]:
        """Counts the unsaved events within some nanoseconds of the first.

        It also says whether any of them is more than a heartbeat.
        """
        count, began, steps, reports = 0, 0, 0, False
        for event, _ in self._queue:
            fields = json.loads(b"{%b}" % event)
            steps += fields.get("step", 0)
            if count == 0:
                began = fields["time"] - steps
            if fields["time"] - steps - began >= lasting:
                break
            sets = "state" in fields and not (count == 0 and self._repeats)
            reports = reports or sets or "gap" in fields or "received" in fields
            count += 1
        return count, reports

    def acknowledge(self, count: int) -> None:
        for _ in range(count):
            self.buffered -= len(self._queue.popleft()[0])
        self.saved += count

    def resend(self) -> None:
        """Moves the unsaved events to the next incarnation, numbered from 1.

        Stamps that were given out keep the old numbers, which are never saved.
        """
        event, state = self._queue[0]
        field = b',"state":' + state if state else b""
        self._repeats = not event.endswith(field)
        if self._repeats:
            self._queue[0] = event + field, state
            self.buffered += len(field)
        self.incarnation += 1
        self.saved, self.report_seq = 0, max(self.report_seq - self.saved, 0)

    def restart(self, incarnation: int) -> None:
        """Drops the unsaved events, and begins again with the current state."""
        self._queue.clear()
        self._in_force, self._repeats = None, False
        self.incarnation, self._heard = incarnation, False
        self.saved = self.report_seq = self.buffered = 0
        # If the clock raises, the next heartbeat has to give the state.
        owed, self._gap = self._gap or bool(self._inbox), True
        self._record(self._state, gap=False)
        if not owed:
            # That state was saved, or has been counted as lost.
            self.report_seq, self._repeats = 0, True
