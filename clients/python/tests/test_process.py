from __future__ import annotations

import contextlib
import itertools
import logging
import socket
import threading
import time
import unittest
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

from support import Node, refusal, until

import skewmon
from skewmon._link import Link

logging.getLogger("skewmon").addHandler(logging.NullHandler())


class ProcessTest(unittest.TestCase):
    def setUp(self) -> None:
        self.node = Node(self)

    def start(
        self, others: Sequence[str] = (), buffer: int = 1 << 20
    ) -> skewmon.Process:
        """Starts a process that tries the other addresses before the node's."""
        cluster = [*others, self.node.address]
        with mock.patch("random.randrange", return_value=0):
            p = skewmon.Process(
                "a", cluster, credentials="", heartbeat=0.005, buffer=buffer
            )
        self.addCleanup(p.__exit__)
        return p

    def started(self) -> tuple[skewmon.Process, int]:
        p = self.start()
        p.set(n=1)
        p.flush()
        return p, p.status().incarnation

    def end(self, incarnation: int, answer: tuple[int, object]) -> None:
        self.node.refuse = lambda e: answer if e["incarnation"] == incarnation else None

    def test_heartbeats_follow_a_state_and_close_seals(self) -> None:
        p, _ = self.started()
        seq = p.status().seq
        until(lambda: p.status().saved > seq + 3)
        p.close()
        self.assertEqual(self.node.states(), [{"n": 1}])
        self.assertTrue(self.node.saved[-1]["last"])
        with self.assertRaises(skewmon.ClosedError):
            p.set(n=2)

    def test_threads_share_one_ordered_stream(self) -> None:
        p = self.start()

        def work() -> None:
            for n in range(500):
                p.set(n=n)

        threads = [threading.Thread(target=work) for _ in range(4)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        p.close(60)
        saved = {e["seq"]: e for e in self.node.saved}
        self.assertEqual(sorted(saved), list(range(1, len(saved) + 1)))
        self.assertEqual(sum("state" in e for e in saved.values()), 2000)

    def test_it_leaves_nodes_that_are_silent_lost_or_not_nodes(self) -> None:
        silent = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(silent.close)
        lost, stranger = Node(self), Node(self)
        lost.refuse = lambda _: refusal(503, "no_quorum")
        stranger.refuse = lambda _: (200, "welcome")
        frozen = f"127.0.0.1:{silent.getsockname()[1]}"
        p = self.start([frozen, lost.address, stranger.address])
        p.set(n=1)
        p.flush()
        self.assertEqual(self.node.states(), [{"n": 1}])
        self.assertEqual(lost.requests[0][0], self.node.saved[0])

    def test_an_outage_fills_the_buffer_and_ends_in_a_gap(self) -> None:
        self.node.refuse = lambda _: refusal(429, "overloaded")
        p = self.start(buffer=2000)
        with self.assertRaises(skewmon.OverloadedError):
            for n in range(1000):
                p.set(n=n)
        until(lambda: p.status().trouble)
        with self.assertRaisesRegex(skewmon.NotSavedError, "it is overloaded"):
            p.flush(0)
        self.node.refuse = lambda _: None
        p.flush()
        self.assertEqual(self.node.states(), [{"n": i} for i in range(n + 1)])
        gaps = [e["state"] for e in self.node.saved if "gap" in e]
        self.assertEqual(gaps, [{"n": n}])

    def test_a_sealed_or_forgotten_process_begins_again_with_its_state(self) -> None:
        for code in ("sealed", "skipped_seq", "too_old"):
            p, first = self.started()
            self.end(first, refusal(409, code, first))
            until(lambda: self.node.saved[-1]["incarnation"] == first + 1)  # noqa: B023
            if code != "too_old":
                # The cluster has said that it lacks the state which it acknowledged.
                self.assertRaises(skewmon.SealedError, p.flush)
            p.close()
            opening = next(e for e in self.node.saved if e["incarnation"] == first + 1)
            self.assertEqual((opening["seq"], opening["state"]), (1, {"n": 1}))

    def test_it_goes_on_past_expired_events_unless_another_sent_more(self) -> None:
        p, first = self.started()
        self.node.refuse = lambda e: refusal(410, "expired", first, e["seq"] + 1)
        p.set(n=2)
        p.flush()
        self.end(first, refusal(410, "expired", first, 1 << 20))
        with self.assertRaises(skewmon.SupersededError):
            p.set(n=3)
            p.flush()

    def test_it_does_not_pass_for_an_old_client(self) -> None:
        self.started()
        self.assertEqual(self.node.agents, {"skewmon"})

    def test_a_sealed_process_resends_its_buffer(self) -> None:
        for unanswered in (0, 1):
            self.setUp()
            p, first = self.started()
            self.end(first, refusal(503, "no_quorum"))
            until(lambda: p.status().trouble)  # noqa: B023
            p.set(n=2)
            stamp = p.stamp()
            p.set(n=3)
            next_seq = p.status().saved + 1 + unanswered
            self.end(first, refusal(409, "sealed", first, next_seq))
            p.close()
            resent = [e for e in self.node.saved if e["incarnation"] == first + 1]
            self.assertEqual([e["seq"] for e in resent], [*range(1, len(resent) + 1)])
            states = [e["state"]["n"] for e in resent if "state" in e]
            self.assertEqual(states[-2:], [2, 3])
            self.assertEqual(resent[0]["state"], {"n": 1 + (stamp.seq == next_seq)})
            self.assertEqual(resent[stamp.seq - next_seq]["time"], stamp.time)
            self.assertTrue(resent[-1]["last"])

    def test_a_resend_leaves_out_only_what_is_too_old(self) -> None:
        p, first = self.started()
        self.end(first, refusal(503, "no_quorum"))
        until(lambda: p.status().trouble)
        p.set(n=2)
        p.set(n=3)
        time.sleep(0.001)
        p.set(n=4)
        closed = p.stamp().time - 500_000
        p.set(n=5)

        def refuse(e: dict[str, Any]) -> tuple[int, object] | None:
            if e["incarnation"] == first:
                return refusal(409, "sealed", first, p.status().saved + 1)
            if e["seq"] == 1 and e["time"] < closed:
                return refusal(400, "too_old", first, too_old_by_ns=closed - e["time"])
            return None

        self.node.refuse = refuse
        self.assertRaises(skewmon.SealedError, p.flush)
        p.close()
        self.assertEqual(self.node.states(), [{"n": 1}, {"n": 4}, {"n": 5}])

    def test_a_state_that_is_only_repeated_is_no_loss(self) -> None:
        p, first = self.started()

        def refuse(e: dict[str, Any]) -> tuple[int, object] | None:
            if e["incarnation"] == first:
                return refusal(409, "sealed", first, p.status().saved + 1)
            if e["incarnation"] < first + 4:
                return refusal(400, "too_old", first, too_old_by_ns=3600 * 10**9)
            return None

        self.node.refuse = refuse
        until(lambda: self.node.saved[-1]["incarnation"] > first)
        p.close()
        self.assertEqual(self.node.states(), [{"n": 1}, {"n": 1}])

    def test_flush_says_once_that_a_seal_lost_states(self) -> None:
        p, first = self.started()
        self.end(first, refusal(503, "no_quorum"))
        until(lambda: p.status().trouble)
        p.set(n=2)
        p.set(n=3)
        self.end(first, refusal(409, "sealed", first))
        with self.assertRaises(skewmon.SealedError):
            p.flush()
        p.flush()
        self.assertEqual(self.node.states(), [{"n": 1}, {"n": 3}])

    def test_it_outbids_an_earlier_run_whose_clock_was_ahead(self) -> None:
        ahead = 1 << 60
        sealed = refusal(409, "sealed", ahead, held_for_ns=3600 * 10**9)
        self.node.refuse = lambda e: sealed if e["incarnation"] <= ahead else None
        _, incarnation = self.started()
        self.assertEqual((incarnation, self.node.states()), (ahead + 1, [{"n": 1}]))

    def test_a_state_that_a_stamp_ended_is_not_saved_under_another_number(self) -> None:
        self.node.refuse = lambda _: refusal(503, "no_quorum")
        p = self.start()
        p.set(n=1)
        p.set(n=2)
        first = p.stamp().incarnation
        self.end(first, refusal(409, "sealed", first + 5, held_for_ns=3600 * 10**9))
        with self.assertRaises(skewmon.SealedError):
            p.flush()
        self.assertEqual(self.node.states(), [{"n": 2}])

    def test_a_relay_is_not_silently_saved_under_another_number(self) -> None:
        self.node.refuse = lambda _: refusal(503, "no_quorum")
        p = self.start()
        p.receive(skewmon.Stamp("b", 1, 1, 1, (1, 0)))
        first = p.stamp().incarnation
        p.set(n=1)
        p.set(n=2)
        self.end(first, refusal(409, "sealed", first + 5, held_for_ns=3600 * 10**9))
        self.assertRaises(skewmon.SealedError, p.flush)
        p.flush()
        self.assertEqual(self.node.states(), [{"n": 1}, {"n": 2}])

    def test_what_a_forgotten_run_may_have_saved_is_not_saved_again(self) -> None:
        self.node.refuse = lambda _: refusal(503, "no_quorum")
        p = self.start()
        p.set(n=1)
        p.set(n=2)
        until(lambda: p.status().trouble)
        first = p.status().incarnation
        position = {"incarnation": first, "next_seq": 3, "sealed": True}
        self.end(first, refusal(409, "sealed", first, 3, processes=[position]))
        self.assertRaises(skewmon.SealedError, p.flush)
        self.assertEqual(self.node.states(), [{"n": 2}])

    def test_requests_grow_however_long_the_round_trip(self) -> None:
        link = Link([self.node.address], None)
        self.addCleanup(link.close)
        link.limit = 2048
        with mock.patch("skewmon._link.steady_ns", itertools.count(0, 10**9).__next__):
            for _ in range(3):
                self.assertIsNone(link.post([b"{}".ljust(link.limit)]))
        self.assertEqual(link.limit, 8 * 2048)

    def test_it_gives_way_to_a_newer_process_of_its_name(self) -> None:
        p, first = self.started()
        self.end(first, refusal(409, "sealed", first + 1))
        until(lambda: p.status().trouble)
        with self.assertRaises(skewmon.SupersededError):
            p.set(n=2)

    def test_an_older_run_that_has_saved_nothing_leaves_the_name_alone(self) -> None:
        newer, seqs = 1 << 60, itertools.count(2)
        self.node.refuse = lambda e: (
            refusal(409, "sealed", newer, next(seqs), held_for_ns=1)
            if e["incarnation"] <= newer
            else None
        )
        p = self.start()
        p.set(n=1)
        with self.assertRaises(skewmon.SupersededError):
            p.close(60)
        self.assertEqual(self.node.saved, [])

    def test_it_outbids_a_run_of_unknown_age_that_has_stopped(self) -> None:
        ahead = 1 << 60
        sealed = refusal(409, "sealed", ahead)
        self.node.refuse = lambda e: sealed if e["incarnation"] <= ahead else None
        with mock.patch("skewmon._vigil._DEAD_AFTER", 200_000_000):
            _, incarnation = self.started()
        self.assertEqual((incarnation, self.node.states()), (ahead + 1, [{"n": 1}]))

    def test_it_leaves_the_name_to_a_newer_run_that_is_idle(self) -> None:
        self.node.refuse = lambda _: refusal(503, "no_quorum")
        p = self.start()
        p.set(n=1)
        first, asked = p.status().incarnation, len(self.node.requests)
        with mock.patch("skewmon._vigil._DEAD_AFTER", 1):
            self.end(first, refusal(409, "sealed", first + 1))
            until(lambda: len(self.node.requests) > asked + 5)
            self.assertRaises(skewmon.NotSavedError, p.close, 0)
        self.assertEqual(self.node.saved, [])

    def test_it_leaves_the_name_to_a_newer_run_that_was_just_retired(self) -> None:
        self.node.refuse = lambda _: refusal(503, "no_quorum")
        p = self.start()
        p.set(n=1)
        first, asked = p.status().incarnation, len(self.node.requests)
        at = [{"incarnation": first + 1, "next_seq": 2, "sealed": True}]
        self.end(
            first, refusal(409, "sealed", processes=at, held_for_ns=1, given_up=True)
        )
        until(lambda: len(self.node.requests) > asked + 5)
        self.assertRaises(skewmon.NotSavedError, p.close, 0)
        self.assertEqual(self.node.saved, [])

    def test_it_begins_again_after_a_restore_to_an_earlier_run(self) -> None:
        p, first = self.started()
        self.end(first, refusal(409, "skipped_seq", first - 1, 10**6))
        until(lambda: self.node.saved[-1]["incarnation"] == first + 1)
        self.assertRaises(skewmon.SealedError, p.flush)
        p.flush()
        self.assertEqual(self.node.states(), [{"n": 1}, {"n": 1}])

    def test_it_does_not_act_on_a_position_that_may_be_old(self) -> None:
        p, first = self.started()
        self.end(first, refusal(409, "skipped_seq", first, outcome="unknown"))
        until(lambda: p.status().trouble)
        self.node.refuse = lambda _: None
        p.flush()
        self.assertEqual(p.status().incarnation, first)

    def test_each_thread_is_told_that_its_state_was_lost(self) -> None:
        p, first = self.started()
        self.end(first, refusal(503, "no_quorum"))
        until(lambda: p.status().trouble)
        threads = [ThreadPoolExecutor(1) for _ in range(4)]
        for n, thread in enumerate(threads):
            self.addCleanup(thread.shutdown)
            thread.submit(p.set, n=n).result()
        waiting = [thread.submit(p.flush) for thread in threads[1:]]
        self.end(first, refusal(409, "sealed", first))
        for flush in waiting:
            self.assertRaises(skewmon.SealedError, flush.result)
        self.assertRaises(skewmon.SealedError, threads[0].submit(p.flush).result)
        for thread in threads:
            thread.submit(p.flush).result()

    def test_close_raises_each_time_if_a_state_is_not_saved(self) -> None:
        for code, ahead, error in (
            ("no_quorum", 0, skewmon.NotSavedError),
            ("sealed", 1, skewmon.SupersededError),
            ("sealed", 0, skewmon.SealedError),
            ("bad_input", 0, skewmon.Error),
        ):
            p, first = self.started()
            self.end(first, refusal(503, "no_quorum"))
            until(lambda: p.status().trouble)  # noqa: B023
            p.set(n=2)
            self.end(first, refusal(409, code, first + ahead))
            with contextlib.suppress(skewmon.Error):
                until(lambda: code == "no_quorum" or self.moved_on(p, first))  # noqa: B023
            for _ in range(2):
                self.assertRaises(error, p.close, 0 if code == "no_quorum" else 60)

    def moved_on(self, p: skewmon.Process, incarnation: int) -> bool:
        """Raises if the process has stopped."""
        return p.stamp().incarnation > incarnation

    def test_any_set_that_raises_ends_the_old_state(self) -> None:
        wrong: list[Any] = [[object()], [0], [{}, {}], [{"n": {}}]]
        for arguments in wrong:
            p, _ = self.started()
            with self.assertRaises(TypeError):
                p.set(*arguments)
            p.close()
        gaps = [e.get("state") for e in self.node.saved if "gap" in e]
        self.assertEqual(gaps, [None] * len(wrong))

    def test_a_batch_that_a_proxy_refuses_is_split(self) -> None:
        self.node.limit = 5000
        self.node.refuse = lambda _: refusal(503, "no_quorum")
        p = self.start()
        for n in range(300):
            p.set(n=n, text="x" * 1000)
        self.node.refuse = lambda _: None
        p.flush()
        self.assertEqual(len(self.node.states()), 300)

        p.set(text="x" * 5000)
        with self.assertRaisesRegex(skewmon.Error, "too large"):
            p.flush()
        with self.assertRaisesRegex(skewmon.Error, "too large"):
            p.set(n=1)

    def test_a_backlog_is_worked_off_over_a_slow_link(self) -> None:
        self.node.carries = 50_000
        with mock.patch.multiple("skewmon._link", _FIRST_TIMEOUT=0.1, _MAX_TIMEOUT=0.2):
            p, first = self.started()
            self.end(first, refusal(503, "no_quorum"))
            for n in range(300):
                p.set(n=n, text="x" * 1000)
            self.node.refuse = lambda _: None
            p.flush()
        saved = {e["seq"] for e in self.node.saved if "state" in e}
        self.assertEqual(len(saved), 301)

    def test_it_finds_a_node_that_joined_later(self) -> None:
        joined = Node(self)
        self.node.members = [self.node.address]
        p, _ = self.started()
        self.node.members.append(joined.address)
        p.set(n=2)
        p.flush()
        self.node.refuse = lambda _: refusal(503, "no_quorum")
        p.set(n=3)
        p.flush()
        self.assertEqual(joined.states(), [{"n": 3}])

    def test_it_hears_between_rare_heartbeats_that_its_node_is_replaced(self) -> None:
        joined = Node(self)
        self.node.members = [self.node.address]
        p = skewmon.Process("a", self.node.address, credentials="", heartbeat=60)
        self.addCleanup(p.__exit__)
        p.set(n=1)
        p.flush()
        self.node.members = [joined.address]
        asked = self.node.greetings
        until(lambda: self.node.greetings > asked + 1)
        self.node.members = []
        self.node.refuse = lambda _: refusal(503, "not_ready")
        p.set(n=2)
        p.flush(5)
        self.assertEqual(joined.states(), [{"n": 2}])

    def test_it_follows_a_replacement_also_once_it_has_lost_its_name(self) -> None:
        joined = Node(self)
        self.node.members = [self.node.address]
        p, first = self.started()
        self.end(first, refusal(409, "sealed", first + 1))
        until(lambda: p.status().trouble)
        self.node.members = [joined.address]
        asked = self.node.greetings
        until(lambda: self.node.greetings > asked + 1)
        self.node.limit = 0
        until(lambda: joined.greetings)

    def test_an_outage_while_it_is_idle_slows_no_later_failover(self) -> None:
        link = Link([self.node.address], None)
        self.addCleanup(link.close)
        timeout, self.node.carries = link._timeout, -1
        link.hear()
        self.assertEqual((link._timeout, self.node.greetings), (timeout, 0))

    def test_it_stays_with_the_cluster_that_it_first_met(self) -> None:
        p, _ = self.started()
        self.node.cluster = "2"
        until(lambda: p.status().trouble)
        p.set(n=2)
        with self.assertRaisesRegex(skewmon.NotSavedError, "wrong_cluster"):
            p.flush(0.1)
        self.node.cluster = "1"
        p.flush()
        self.assertEqual(self.node.states(), [{"n": 1}, {"n": 2}])

    def test_a_forked_child_is_told_to_make_its_own(self) -> None:
        p = self.start()
        child = mock.patch("os.getpid", return_value=-1)
        with child, self.assertRaisesRegex(skewmon.ClosedError, "fork"):
            p.set(n=1)

    def test_a_url_is_not_an_address(self) -> None:
        with self.assertRaisesRegex(ValueError, "HOST:PORT"):
            skewmon.Process("a", f"http://{self.node.address}", credentials="")
