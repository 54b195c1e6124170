"""The monitored process: its calls, and the thread that delivers their events."""

from __future__ import annotations

import logging
import os
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from ._clock import Clock, Offsets, OffsetSource, steady_ns
from ._errors import ClosedError, Error, NotSavedError, SealedError, SupersededError
from ._link import Failure, Link
from ._losses import Losses
from ._recorder import Recorder
from ._stamp import Stamp
from ._state import Value, check_name
from ._vigil import Vigil

_LOCAL_CLUSTER = "127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413"

_REMIND_EVERY = 0.25
_LOOK_EVERY = 0.2
_HEAR_EVERY = 1.0
_IN_USE = ("sealed", "conflict")

_log = logging.getLogger("skewmon")


@dataclass(frozen=True)
class Status:
    incarnation: int
    seq: int
    """That of the newest event, which may be a heartbeat."""
    saved: int
    """The highest seq known to be saved."""
    buffered: int
    """The bytes of unsaved events."""
    node: str
    trouble: str | None
    """Why events are not being saved, or a loss that no flush has raised yet."""


class Process:
    """One monitored process. Threads may share it.

    Only flush and close wait for the network. Creating one does not, so a program
    starts without its monitor.

    Args:
        name: The name that rules know it by.
        cluster: The nodes' HOST:PORT, as a list or with commas. By default
            $SKEWMON_CLUSTER, or else where `skewmon up` listens.
        credentials: The `send` folder that `skewmon secure` wrote. By default
            $SKEWMON_CREDENTIALS.
        heartbeat: Seconds between requests, each of which ends with a heartbeat.
        buffer: The bound on unsaved events, in bytes.
        offsets: Bounds on the clock's error, such as `skewmon.chrony.offset`.
        clock: Reads Unix nanoseconds. Replace it to try out clock faults.
    """

    def __init__(
        self,
        name: str,
        cluster: str | Sequence[str] | None = None,
        *,
        credentials: str | os.PathLike[str] | None = None,
        heartbeat: float = 0.05,
        buffer: int = 16 << 20,
        offsets: OffsetSource | None = None,
        clock: Callable[[], int] = time.time_ns,
    ) -> None:
        check_name(name)
        if not (heartbeat > 0 and buffer > 0):
            raise ValueError("heartbeat and buffer must be above zero")
        if cluster is None:
            cluster = os.environ.get("SKEWMON_CLUSTER") or _LOCAL_CLUSTER
        if credentials is None:
            credentials = os.environ.get("SKEWMON_CREDENTIALS")
        self._link = Link(
            cluster.split(",") if isinstance(cluster, str) else cluster,
            Path(credentials) if credentials else None,
        )
        bounds = Offsets(offsets, Clock(clock)) if offsets else None
        self._events = Recorder(name, buffer, Clock(clock), bounds)
        self._heartbeat, self._pid = heartbeat, os.getpid()
        self._changed = threading.Condition(threading.Lock())
        self._hurry, self._stopped = threading.Event(), threading.Event()
        self._released = threading.Event()
        self._clock, self._born, self._vigil = clock, steady_ns(), Vigil()
        # Why no more events are taken.
        self._closed: Error | None = None
        self._losses = Losses()
        self._trouble: str | None = None
        # The last incarnation whose events may be saved, for all that it was told.
        self._unanswered = 0
        _background(self._deliver)
        if bounds:
            _background(lambda: bounds.refresh_until(self._stopped))

    def set(self, /, *state: Mapping[str, Value] | None, **fields: Value) -> None:
        """Reports the whole state, as a mapping or fields, which ends the previous one.

        If this raises, the previous state has ended all the same: the monitor is
        told that the state is unknown, so that it does not judge a stale one.
        """
        with self._lock():
            self._check_open()
            self._events.set(*state, **fields)
            self._losses.note_state(self._events.seq)

    def stamp(self) -> Stamp:
        """Returns the stamp for a message that is about to be sent."""
        with self._lock():
            self._check_open()
            return self._events.stamp()

    def receive(self, stamp: Stamp) -> None:
        """Reports that a message with this stamp has arrived."""
        with self._lock():
            self._check_open()
            self._events.receive(stamp)

    def flush(self, timeout: float | None = 30) -> None:
        """Waits until everything reported so far is on two of three disks.

        If some of that is lost, it waits for the rest and raises SealedError.
        So does every call that begins before one has raised, and the next call of
        each thread whose own state was lost.
        """
        events = self._events
        with self._lock():
            told = self._losses.told
            incarnation, target = events.incarnation, events.seq + events.owes_event

            def saved() -> bool:
                nonlocal incarnation, target
                if events.incarnation != incarnation:
                    incarnation = events.incarnation
                    target = events.seq + events.owes_event
                return events.saved >= target

            self._hurry.set()
            self._changed.wait_for(lambda: saved() or self._stopped.is_set(), timeout)
            self._losses.check(told, final=self._closed is not None)
            if saved():
                return
            if self._stopped.is_set() and not isinstance(self._closed, ClosedError):
                self._check_open()
            why = self._trouble or f"{self._link.node} has not answered"
            raise NotSavedError(f"{target - events.saved} events are not saved: {why}")

    def close(self, timeout: float | None = 5) -> None:
        """Ends the last state, seals the stream, and waits until that is saved.

        It raises if flush would, and then so does every later call.
        """
        with self._lock():
            self._released.set()
            if not self._closed:
                self._closed = ClosedError("the process is closed")
                self._events.seal()
        try:
            self.flush(timeout)
        finally:
            with self._changed:
                self._stop(self._closed)

    def status(self) -> Status:
        with self._lock():
            e = self._events
            node, trouble = self._link.node, self._trouble or self._losses.untold
            return Status(e.incarnation, e.seq, e.saved, e.buffered, node, trouble)

    def __enter__(self) -> Process:  # noqa: PYI034 - Self needs Python 3.11
        return self

    def __exit__(self, *exception: object) -> None:
        # A missing monitor should not fail the program, or hide its own exception.
        try:
            self.close()
        except Error as error:
            self._warn(error)

    def _lock(self) -> threading.Condition:
        # A forked child has no delivery thread, and the lock may be held for ever.
        if os.getpid() != self._pid:
            raise ClosedError("a Process does not survive fork: create it in the child")
        return self._changed

    def _check_open(self) -> None:
        if self._closed:
            raise type(self._closed)(*self._closed.args)

    def _stop(self, why: Error) -> None:
        self._closed = why
        self._stopped.set()
        self._hurry.set()
        self._changed.notify_all()

    def _warn(self, what: object) -> None:
        _log.warning("skewmon: %r: %s", self._events.name, what)

    def _deliver(self) -> None:
        # Events from before the first answer cannot be measured, so ask at once.
        self._link.greet()
        self._rest()
        # The seq that was saved when this request fell due early, or -1.
        remeasured = -1
        while not self._stopped.is_set():
            self._hurry.clear()
            try:
                failure, more = self._send()
            except Exception as error:  # noqa: BLE001 - the program's clock may raise
                failure, more = None, False
                self._note_exception(error)
            if failure:
                remeasured = -1
                pause = self._link.pause(failure)
                # The run that has the name must be looked at often.
                in_use = failure.code in _IN_USE
                self._stopped.wait(min(pause, _LOOK_EVERY) if in_use else pause)
            elif more:
                continue
            elif self._link.late and remeasured < self._events.report_seq:
                # Only another event can show that the clock had not stood still.
                # On a slow network that is late too, so it gets none of its own.
                remeasured = self._events.saved
                self._hurry.wait(min(self._heartbeat, _HEAR_EVERY))
            else:
                remeasured = -1
                self._rest()
        # The program may go on acting under a name that it has lost.
        while isinstance(self._closed, SupersededError) and not self._released.is_set():
            self._link.remind(self._events.name)
            self._released.wait(_REMIND_EVERY)
        self._link.close()

    def _note_exception(self, error: Exception) -> None:
        trouble = f"retrying after {error!r}"
        with self._changed:
            known, self._trouble = self._trouble, trouble
        if trouble != known:
            self._warn(trouble)

    def _rest(self) -> None:
        """Waits for the next heartbeat. A node may be replaced meanwhile."""
        due = time.monotonic() + self._heartbeat
        while (left := due - time.monotonic()) > _HEAR_EVERY:
            if self._hurry.wait(_HEAR_EVERY):
                return
            self._link.hear()
        self._hurry.wait(max(left, 0))

    def _send(self) -> tuple[Failure | None, bool]:
        """Makes one request, and says whether it left events that should not wait."""
        events = self._events
        with self._changed:
            # Heartbeats made in an outage would only fill the buffer.
            idle = events.buffered == 0
            if not self._closed and events.has_room and (idle or not self._trouble):
                events.beat()
            # A lost answer may hide that the first event is saved, and so whether this
            # incarnation ever had the name. Only its own request can tell.
            alone = events.saved == 0 and self._trouble
            batch = events.oldest(0 if alone else self._link.limit)
            more = events.saved + len(batch) < events.seq or not events.has_room
        if not batch:
            return None, False
        failure = self._link.post(batch)
        with self._changed:
            more = more or self._trouble is not None
            warning = None
            if failure and failure.code == "expired" and self._made_all(failure):
                # The rest of the batch is saved.
                warning, failure = failure.message, None
            if failure:
                if failure.code == "sealed" and 1 < failure.line <= len(batch):
                    # The seal came in mid-request, so this run did have the name.
                    events.acknowledge(failure.line - 1)
                warning = self._refused(failure)
            else:
                events.acknowledge(len(batch))
                self._trouble = None
            self._changed.notify_all()
        if warning:
            self._warn(warning)
        return failure, more

    def _made_all(self, failure: Failure) -> bool:
        """Whether all that the cluster has under the name may be this run's."""
        ours = failure.incarnation == self._events.incarnation
        return ours and 0 < failure.next_seq <= self._events.seq + 1

    def _refused(self, failure: Failure) -> str | None:
        """Acts on a failure, and returns a warning if it deserves one."""
        events, code = self._events, failure.code
        self._trouble = failure.message
        if code in _IN_USE and failure.next_seq:
            return self._replace(failure) if events.saved else self._claim(failure)
        if code == "expired" and failure.next_seq:
            return self._give_way(failure)
        self._unanswered = events.incarnation
        if code == "skipped_seq" and failure.next_seq and events.saved:
            ours = failure.incarnation == events.incarnation
            # The cluster lacks events that it acknowledged, as after a restore.
            if not ours or failure.next_seq <= events.saved:
                return self._replace(failure)
        if code == "too_old":
            return self._begin_later(failure)
        if code in ("bad_input", "too_large"):
            self._stop(Error(f"an event was refused: {failure.message}"))
            return str(self._closed)
        return f"retrying: {failure.message}" if self._link.just_lost else None

    def _claim(self, failure: Failure) -> str | None:
        """Deals with a name in use, when the incarnation has saved nothing.

        An earlier run may have had a clock that was ahead. Or this is the earlier
        run, and was cut off while its replacement began. So it takes the name only
        from a run that is older, or has stopped.
        """
        events, vigil, now = self._events, self._vigil, steady_ns()
        vigil.look(failure.incarnation, failure.next_seq, now)
        older = failure.held_for > now - self._born
        if failure.ended or older or vigil.dead(self._clock() - failure.held_for):
            number = max(failure.incarnation, events.incarnation) + 1
            forgotten = failure.ended and not failure.held_for
            if forgotten and self._unanswered == events.incarnation:
                # Nothing is left to tell whether these events were saved before.
                return self._begin_again(failure, number)
            if events.cited == events.incarnation:
                # The stamps keep the old number, so the states that they put in
                # order would seem concurrent.
                return self._begin_again(failure, number)
            if events.relayed == events.incarnation:
                # Every event is kept, but the order that it passed on is lost.
                self._losses.note_loss(events.seq, failure.message)
            events.incarnation = number
        elif vigil.lives:
            return self._give_way(failure)
        return None

    def _replace(self, failure: Failure) -> str | None:
        """Deals with an incarnation that has saved events, and can save no more."""
        events = self._events
        if failure.incarnation > events.incarnation or failure.code == "conflict":
            # Taking the name back would make two processes seal each other for ever.
            return self._give_way(failure)
        sealed = failure.code == "sealed" and failure.incarnation == events.incarnation
        if not (sealed and events.saved < failure.next_seq <= events.seq):
            ours = failure.incarnation == events.incarnation
            self._note_forgotten(failure.next_seq - 1 if ours else 0, failure.message)
            return self._begin_again(failure, events.incarnation + 1)
        events.acknowledge(failure.next_seq - 1 - events.saved)
        self._losses.renumber(events.saved)
        events.resend()
        return f"resending in a new incarnation: {failure.message}"

    def _begin_later(self, failure: Failure) -> str | None:
        """Gives up the events that the cluster can no longer judge."""
        events = self._events
        count, reports = events.earliest(failure.too_old_by)
        if events.saved or not 0 < count < events.seq:
            return self._begin_again(failure, events.incarnation + 1)
        if reports:
            self._losses.note_loss(0, failure.message)
        events.acknowledge(count)
        self._losses.renumber(count)
        events.resend()
        return f"resending the later events in a new incarnation: {failure.message}"

    def _note_forgotten(self, kept: int, why: str) -> None:
        """Counts it as a loss if the cluster lacks reports that it acknowledged."""
        # A first event may repeat the state of the incarnation before.
        if kept < min(self._events.saved, max(self._events.report_seq, 1)):
            self._losses.note_loss(kept, why)

    def _begin_again(self, failure: Failure, incarnation: int) -> str | None:
        """Gives up the unsaved events, and goes on in a new incarnation."""
        events = self._events
        if self._closed:
            self._stop(SealedError(failure.message))
            return None
        if events.report_seq > events.saved:
            self._losses.note_loss(events.saved, failure.message)
        self._losses.restart()
        events.restart(incarnation)
        return f"starting a new incarnation: {failure.message}"

    def _give_way(self, failure: Failure) -> str:
        self._stop(SupersededError(f"the name was taken: {failure.message}"))
        return str(self._closed)


def _background(work: Callable[[], None]) -> None:
    threading.Thread(target=work, name="skewmon", daemon=True).start()
