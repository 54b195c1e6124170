from __future__ import annotations

import unittest
from unittest import mock

from support import Node, until

import skewmon


class RemeasureTest(unittest.TestCase):
    @mock.patch("skewmon._process._HEAR_EVERY", 0.01)
    def test_one_early_heartbeat_follows_a_late_request(self) -> None:
        for late in (False, True):
            with self.subTest(late=late):
                self.assertEqual(self.requests_for_a_state(late), 1 + late)

    def requests_for_a_state(self, late: bool) -> int:
        node = Node(self)
        node.late = late
        p = skewmon.Process("a", node.address, credentials="", heartbeat=600)
        self.addCleanup(p.__exit__)
        p.set(n=1)
        p.flush()
        asked = node.greetings
        until(lambda: node.greetings > asked + 2)
        return len(node.requests)
