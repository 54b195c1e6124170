from __future__ import annotations

import random
import unittest
from typing import Any

from support import MS, START, Event, HandClock, parse

from skewmon import OverloadedError, Stamp
from skewmon._recorder import MAX_SENDERS, Recorder


def stamp_from(name: str, seq: int = 1, time: int = START) -> Stamp:
    return Stamp(name, 1, seq, time, (time, 0))


class RecorderTest(unittest.TestCase):
    def setUp(self) -> None:
        self.time = HandClock()
        self.recorder = Recorder("a", 1000, self.time.clock)

    def save(self) -> list[Event]:
        batch = self.recorder.oldest()
        events = parse(b"".join(batch))
        self.recorder.acknowledge(len(batch))
        return events

    def overload(self) -> None:
        with self.assertRaises(OverloadedError):
            for n in range(1000):
                self.recorder.set({"n": n})

    def test_an_event_has_the_documented_form(self) -> None:
        state: Any = {"s": 'é"\n', "i": -(1 << 63), "f": 1.0, "b": True, "z": None}
        self.recorder.set(state)
        want = {"process": "a", "incarnation": START // 1000 + 1, "seq": 1}
        want |= {"time": START, "steady": [0, 0], "hlc": [START, 0], "state": state}
        self.assertEqual(self.save(), [want])

    def test_tuples_and_sets_are_sent_as_lists(self) -> None:
        keys = [f"key-{n}" for n in range(10_000)]
        self.recorder = Recorder("a", 1 << 20, self.time.clock)
        self.recorder.set({"k": keys, "t": (1, 0.5), "s": {"b", "a"}, "e": []})
        want = {"k": keys, "t": [1, 0.5], "s": ["a", "b"], "e": []}
        self.assertEqual(self.save()[0]["state"], want)

    def test_an_empty_state_is_not_a_heartbeat(self) -> None:
        self.recorder.set({})
        self.recorder.beat()
        self.assertEqual([e.get("state") for e in self.save()], [{}, None])

    def test_the_hlc_rises_when_the_clock_stands_or_steps_back(self) -> None:
        for self.time.stepped in (0, 0, -MS, MS):
            self.recorder.beat()
        self.assertEqual(
            [(e["hlc"], e.get("step")) for e in self.save()],
            [
                ([START, 0], None),
                ([START, 1], None),
                ([START, 2], -MS),
                ([START + MS, 0], 2 * MS),
            ],
        )

    def test_a_stamp_after_a_receive_makes_an_event(self) -> None:
        self.recorder.set({})
        self.assertEqual(self.recorder.stamp().seq, 1)
        self.recorder.receive(stamp_from("b", 9, START + MS))
        self.recorder.receive(stamp_from("b", 8))
        stamp = self.recorder.stamp()
        self.assertEqual((stamp.seq, stamp.hlc), (2, (START + MS, 1)))
        self.assertEqual([s["seq"] for s in self.save()[1]["received"]], [9])

    def test_many_senders_are_spread_over_events(self) -> None:
        for n in range(MAX_SENDERS + 5):
            self.recorder.receive(stamp_from(f"p{n}"))
        self.recorder.beat()
        self.assertEqual([len(e["received"]) for e in self.save()], [MAX_SENDERS, 5])

    def test_overload_becomes_a_gap_and_then_the_newest_state(self) -> None:
        self.overload()
        with self.assertRaises(OverloadedError):
            self.recorder.set({"n": "newest"})
        before = self.save()
        self.assertFalse(any("gap" in e for e in before))
        self.recorder.beat()
        (event,) = self.save()
        self.assertEqual(
            (event["seq"], event["gap"], event["state"]),
            (len(before) + 1, True, {"n": "newest"}),
        )

    def test_relays_cannot_grow_the_buffer_without_bound(self) -> None:
        self.overload()
        for seq in range(1, 1000):
            self.recorder.receive(stamp_from("b", seq))
            self.recorder.stamp()
        self.assertLess(self.recorder.buffered, 2500)

    def test_a_relay_with_no_room_gives_a_stamp_that_contradicts(self) -> None:
        self.overload()
        for seq in range(1, 100):
            heard = stamp_from("b", seq, START + seq * MS)
            self.recorder.receive(heard)
            stamp = self.recorder.stamp()
        named = self.save()[-1]
        self.assertEqual((stamp.seq, stamp.time), (named["seq"], named["time"]))
        self.assertGreater(stamp.hlc, max(heard.hlc, tuple(named["hlc"])))

    def test_a_later_stamp_of_the_same_event_is_kept(self) -> None:
        for count in (0, 1, 0):
            self.recorder.receive(Stamp("b", 1, 9, START, (START, count)))
        self.recorder.beat()
        self.assertEqual(self.save()[0]["received"][0]["hlc"], [START, 1])

    def test_a_bad_state_ends_the_old_one(self) -> None:
        bad: list[Any] = [{"x": {}}, {1: 1}, {"x": 1 << 63}, {"x": float("nan")}]
        lists: list[Any] = [[1, "a"], [True], [[1]], [None], [1 << 63], {1, "a"}, b"a"]
        lists += [[0.5, (1 << 53) + 1], [float("inf")], ["abc"] * 33_000, [64] * 66_000]
        bad += [{"x": items} for items in lists]
        for state in [*bad, {"x": "\ud800"}, {"x": "x" * 16384}]:
            self.recorder.set({"x": 1})
            with self.assertRaises((TypeError, ValueError)):
                self.recorder.set(state)
            self.recorder.beat()
            event = self.save()[-1]
            self.assertEqual((event["gap"], event.get("state")), (True, None))


class StampTest(unittest.TestCase):
    stamp = Stamp("tür", 1 << 63, 300, START, (START + 5, 2))

    def test_bytes_give_the_stamp_back(self) -> None:
        self.assertEqual(Stamp.from_bytes(self.stamp.to_bytes()), self.stamp)

    def test_text_is_the_form_that_every_client_has(self) -> None:
        text = f"t%C3%BCr:{1 << 63}:300:{START}:{START + 5}:2"
        self.assertEqual(self.stamp.to_text(), text)
        self.assertEqual(Stamp.from_text(text), self.stamp)

    def test_malformed_text_is_refused(self) -> None:
        names = ["", " a", "a+b", "a%2", "%ff", "a:80", "a" * 257]
        numbers = ["1:2:3:4", "0:2:3:4:5", "1:2:3:-4:5", "1:2:3:4:5\n", "1:2:3:4:٥"]
        for bad in [f"{n}:1:2:3:4:5" for n in names] + [f"a:{n}" for n in numbers]:
            with self.assertRaises(ValueError, msg=bad):
                Stamp.from_text(bad)

    def test_part_of_a_stamp_or_more_is_refused(self) -> None:
        data = self.stamp.to_bytes()
        for bad in [data[:n] for n in range(len(data))] + [data + b"\0"]:
            with self.assertRaises(ValueError):
                Stamp.from_bytes(bad)

    def test_damage_gives_a_value_error_or_a_usable_stamp(self) -> None:
        dice = random.Random(1)
        for _ in range(20_000):
            data = bytearray(self.stamp.to_bytes())
            for _ in range(dice.randint(1, 4)):
                data[dice.randrange(len(data))] = dice.randrange(256)
            try:
                stamp = Stamp.from_bytes(bytes(data))
            except ValueError:
                continue
            self.assertEqual(Stamp.from_bytes(stamp.to_bytes()), stamp)
