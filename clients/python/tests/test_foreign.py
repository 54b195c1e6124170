from __future__ import annotations

import unittest
from unittest import mock

from support import Node, refusal

from skewmon._link import Link


class ForeignAnswerTest(unittest.TestCase):
    def link(self, *nodes: Node) -> Link:
        with mock.patch("random.randrange", return_value=0):
            link = Link([node.address for node in nodes], None)
        self.addCleanup(link.close)
        return link

    def test_a_gateway_neither_saves_nor_refuses(self) -> None:
        gateway = Node(self)
        gateway.cluster = ""
        for answer in (200, {"saved": 1}), refusal(400, "bad_input"):
            gateway.refuse = mock.Mock(return_value=answer)
            failure = self.link(gateway).post([b"{}\n"])
            self.assertEqual(failure and failure.code, "")

    def test_a_reminder_goes_on_until_a_node_has_it(self) -> None:
        gateway, node = Node(self), Node(self)
        gateway.cluster = ""
        self.link(gateway, node).remind("a")
        self.assertEqual(node.greetings, 1)
