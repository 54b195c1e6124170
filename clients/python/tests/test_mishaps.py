"""What goes wrong is told, and neither doubles a state nor ends delivery."""

from __future__ import annotations

import math
import time
import unittest
from typing import Any

from support import Event, HandClock, Node, refusal, until

import skewmon
from skewmon._clock import UNBOUNDED, Offsets
from skewmon._stamp import MAX_TIME


class MishapTest(unittest.TestCase):
    def start(self, **options: Any) -> skewmon.Process:
        self.node = Node(self)
        options.setdefault("heartbeat", 0.005)
        p = skewmon.Process("a", self.node.address, credentials="", **options)
        self.addCleanup(p.__exit__)
        return p

    def test_a_seal_within_the_first_request_doubles_nothing(self) -> None:
        p = self.start(heartbeat=600)
        first = p.status().incarnation
        at = [{"incarnation": first, "next_seq": 3, "sealed": True}]
        sealed = refusal(409, "sealed", processes=at, line=3)
        self.node.refuse = lambda e: sealed if e["incarnation"] == first else None
        for n in range(4):
            p.set(n=n)
        p.flush()
        self.assertEqual(self.node.states(), [{"n": 2}, {"n": 3}])

    def test_a_restore_that_lost_a_state_is_told(self) -> None:
        for code in ("skipped_seq", "sealed"):
            self.assertFalse(self.is_told_of_restore(code, keeps_state=True))
            self.assertTrue(self.is_told_of_restore(code, keeps_state=False))

    def is_told_of_restore(self, code: str, keeps_state: bool) -> bool:
        p = self.start()
        p.set(n=1)
        p.set(n=2)
        p.flush()
        state = next(e for e in self.node.saved if e.get("state") == {"n": 2})
        first = state["incarnation"]
        until(lambda: p.status().saved > state["seq"])

        def restored(e: Event) -> tuple[int, object] | None:
            answer = refusal(409, code, first, state["seq"] + keeps_state)
            return answer if e["incarnation"] == first else None

        self.node.refuse = restored
        until(lambda: p.status().incarnation > first and p.status().saved)
        told = p.status().trouble is not None
        if told:
            self.assertRaises(skewmon.SealedError, p.flush)
        p.flush()
        self.assertIsNone(p.status().trouble)
        return told

    def test_a_clock_that_raises_is_trouble_only_while_it_does(self) -> None:
        busy = False

        def clock() -> int:
            if busy:
                raise OSError("the device is busy")
            return time.time_ns()

        p = self.start(clock=clock)
        busy = True
        until(lambda: "busy" in (p.status().trouble or ""))
        busy = False
        p.set(n=1)
        p.flush()
        self.assertEqual(self.node.states(), [{"n": 1}])

    def test_offsets_that_are_no_finite_range_say_nothing(self) -> None:
        clock = HandClock().clock
        wrong: list[Any] = [(-math.inf, math.inf), (math.nan, 1), (1,), "ab", 7]
        for bounds in wrong:
            offsets = Offsets(iter([(0, 0), bounds]).__next__, clock)
            offsets.refresh()
            self.assertEqual(offsets.at(clock.read()), (-UNBOUNDED, UNBOUNDED))

    def test_a_source_of_offsets_that_hangs_vouches_no_longer(self) -> None:
        hand = HandClock()
        offsets = Offsets(lambda: (0, 0), hand.clock)
        hand.elapsed += 7 * 10**9
        self.assertEqual(offsets.at(hand.clock.read()), (-UNBOUNDED, UNBOUNDED))

    def test_no_stamp_spoils_its_receivers_own(self) -> None:
        p = self.start()
        for logical in (1 << 61, MAX_TIME - (1 << 40), MAX_TIME):
            for count in (0, 1 << 32, MAX_TIME):
                as_in_json: Any = [logical, count]
                p.receive(skewmon.Stamp("b", 1, 1, 1, as_in_json))
                own = p.stamp()
                self.assertEqual(skewmon.Stamp.from_text(own.to_text()), own)
        p.flush()
        for event in self.node.saved:
            for stamp in event.get("received", []):
                self.assertLess(stamp["hlc"], event["hlc"])

    def test_a_stamp_takes_only_whole_numbers(self) -> None:
        wrong: list[Any] = [(1.0, (1, 0)), (True, (1, 0)), (1, (1,)), (1, (1, 0, 0))]
        for seq, hlc in wrong:
            self.assertRaises(ValueError, skewmon.Stamp, "b", 1, seq, 1, hlc)
