"""A stand-in for a node, and a clock that tests move by hand."""

from __future__ import annotations

import contextlib
import json
import threading
import time
import unittest
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from skewmon._clock import Clock

START = 1_790_000_000_000_000_000
MS = 1_000_000

Event = dict[str, Any]


def parse(lines: bytes) -> list[Event]:
    return [json.loads(line) for line in lines.splitlines()]


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.002)


class HandClock:
    def __init__(self) -> None:
        self.elapsed = 0
        self.stepped = 0
        self.clock = Clock(
            lambda: START + self.elapsed + self.stepped,
            lambda: self.elapsed,
            lambda: self.elapsed,
        )


class Node:
    """Saves what it is sent, unless refuse gives a status and a body for it."""

    def __init__(self, test: unittest.TestCase) -> None:
        self.requests: list[list[Event]] = []
        self.saved: list[Event] = []
        self.refuse: Callable[[Event], tuple[int, object] | None] = lambda _: None
        # With none, it stands for a gateway that answers in a node's place.
        self.cluster = "1"
        self.agents: set[str | None] = set()
        self.members: list[str] = []
        # Whether it takes every request with events to have come late.
        self.late = False
        # How many requests had no events.
        self.greetings = 0
        # As a proxy would, it refuses a larger body unread.
        self.limit = 1 << 30
        # As on a slow link, a larger body does not arrive before the sender gives up.
        self.carries = 1 << 30
        node = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                size = int(self.headers["Content-Length"])
                node.agents.add(self.headers["User-Agent"])
                if size > node.limit:
                    self.send_error(413)
                    return
                if size > node.carries:
                    with contextlib.suppress(OSError):
                        self.rfile.read()
                    return
                lines = parse(self.rfile.read(size))
                events = lines if self.path == "/v1/events" else []
                if self.headers.get("Skewmon-Cluster", node.cluster) == node.cluster:
                    status, answer = node._answer(events)
                else:
                    status, answer = refusal(421, "wrong_cluster")
                self.send_response_only(status)
                if node.cluster:
                    self.send_header("Skewmon-Cluster", node.cluster)
                self.send_header("Skewmon-Nodes", ",".join(node.members))
                if node.late and events:
                    self.send_header("Skewmon-Remeasure", "true")
                self.send_header("Retry-After", "0")
                self.end_headers()
                self.wfile.write(json.dumps(answer).encode())

            def log_message(self, *_: object) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.address = f"127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        test.addCleanup(server.server_close)
        test.addCleanup(server.shutdown)

    def _answer(self, events: list[Event]) -> tuple[int, object]:
        if not events:
            self.greetings += 1
            return 200, {"saved": 0}
        self.requests.append(events)
        refusal = self.refuse(events[0])
        if refusal:
            return refusal
        self.saved += events
        return 200, {"saved": len(events)}

    def states(self) -> list[object]:
        return [event["state"] for event in self.saved if "state" in event]


def refusal(
    status: int, code: str, incarnation: int = 1, next_seq: int = 1, **more: object
) -> tuple[int, object]:
    position = {"incarnation": incarnation, "next_seq": next_seq}
    error = {"code": code, "message": f"it is {code}", "processes": [position]}
    return status, {**error, **more}
