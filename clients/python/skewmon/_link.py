"""Posts events to one node at a time, and moves on when it fails."""

from __future__ import annotations

import contextlib
import http.client
import json
import math
import random
import socket
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from typing import cast

from ._clock import steady_ns

# Every node's certificate has this name, whatever its address.
_NODE_NAME = "node.skewmon.internal"
# A node gives up on a quorum after 7 s, so none is worth more than the longest wait.
_FIRST_TIMEOUT, _MAX_TIMEOUT = 1.0, 8.0
_FIRST_BACKOFF, _MAX_BACKOFF = 0.02, 1.0
_MAX_RETRY_AFTER = 10
_MAX_ANSWER_BYTES = _MAX_REQUEST_BYTES = 1 << 20
# A request is as large as the link carries well within the timeout.
_FIRST_REQUEST_BYTES, _LEAST_REQUEST_BYTES = 64 << 10, 2 << 10
_CLUSTER, _CLOCK, _NODES = "Skewmon-Cluster", "Skewmon-Clock", "Skewmon-Nodes"
_REMEASURE, _VERSION = "Skewmon-Remeasure", "Skewmon-Api"


@dataclass(frozen=True)
class Failure:
    """Why a request was not saved. Only a node's own refusal has a code."""

    message: str
    code: str = ""
    incarnation: int = 0
    next_seq: int = 0
    retry_after: float = 0
    ended: bool = False
    """Whether the newest incarnation has ended by itself, or is forgotten."""
    held_for: int = 0
    """The nanoseconds for which it has been running, at least."""
    line: int = 0
    """The request's line that is at fault, from 1."""
    too_old_by: int = 0
    """The nanoseconds by which a first event must be later."""


class _Response(http.client.HTTPResponse):
    received = 0
    """The steady clock once the first byte had come. Parsing takes far longer."""

    @property
    def from_node(self) -> bool:
        """A proxy's 200 is no success, nor its error a node's last word."""
        return bool(self.getheader(_CLUSTER) or self.getheader(_VERSION))

    def begin(self) -> None:
        self.fp.peek(1)
        self.received = steady_ns()
        super().begin()


class _Connection(http.client.HTTPConnection):
    response_class = _Response

    def __init__(self, address: str, tls: ssl.SSLContext | None) -> None:
        host, _, port = address.rpartition(":")
        if not host or "/" in host or not port.isdigit() or int(port) > 0xFFFF:
            raise ValueError(f"a node's address is HOST:PORT, not {address!r}")
        super().__init__(host.strip("[]"), int(port))
        self.address, self._tls = address, tls

    def connect(self) -> None:
        super().connect()
        if self._tls:
            self.sock = self._tls.wrap_socket(self.sock, server_hostname=_NODE_NAME)


class Link:
    """Not safe for concurrent use."""

    def __init__(self, addresses: Sequence[str], credentials: Path | None) -> None:
        if not addresses:
            raise ValueError("give the address of at least one node")
        tls = None
        # A node takes a nameless sender that repeats expired events for an old client.
        self._headers = {"Content-Type": "application/jsonl", "User-Agent": "skewmon"}
        if credentials:
            authority = (credentials / "ca.pem").read_text()
            tls = ssl.create_default_context(cadata=authority)
            tls.minimum_version = ssl.TLSVersion.TLSv1_3
            token = (credentials / "token").read_text().strip()
            # http.client would quote a bad header, and so the secret, in its error.
            if not (token.isascii() and token.isprintable()):
                raise ValueError(f"{credentials / 'token'} does not hold one token")
            self._headers["Authorization"] = f"Bearer {token}"
        self._nodes = [_Connection(address.strip(), tls) for address in addresses]
        self._tls = tls
        # The addresses that the cluster has listed as its members'.
        self._members: set[str] = set()
        self._index = random.randrange(len(self._nodes))
        self._timeout = _FIRST_TIMEOUT
        self._failures = 0
        # The least that a saved request has taken since the last error.
        self._quickest = math.inf
        self.limit = _FIRST_REQUEST_BYTES
        """The bytes that a request should hold at most."""
        self._allowed = _MAX_REQUEST_BYTES
        # The newest ticket for measuring the clock, and when it came.
        self._ticket: tuple[str, int] | None = None
        self._greeted = False
        self.late = False
        """Whether verdicts on the events last saved may wait for the next ones."""

    @property
    def node(self) -> str:
        return self._nodes[self._index].address

    @property
    def just_lost(self) -> bool:
        """True once in an outage, when every node has failed twice."""
        return self._failures == 2 * len(self._nodes)

    def greet(self) -> Failure | None:
        """Gets a fresh ticket from the node in use, by a request without events."""
        failure = None if self._greeted else self._exchange([])
        self._greeted = failure is None
        if failure:
            self.close()
        return failure

    def hear(self) -> None:
        """Asks who the members are. The next events will meet any fault again."""
        # Only saved events shorten the timeout, so this must not lengthen it.
        timeout = self._timeout
        if self._exchange([]):
            self._move_on()
        self._timeout = timeout

    def post(self, lines: list[bytes]) -> Failure | None:
        """Returns None only if every event is saved."""
        failure = self.greet() or self._exchange(lines)
        # The node asks for this for at most a second, to measure a stream's end afresh.
        while failure and failure.code == "delayed":
            failure = self._exchange([]) or self._exchange(lines)
        if failure is None:
            self._failures = 0
        else:
            self._failures += 1
            self._move_on()
        return failure

    def remind(self, process: str) -> None:
        """Tells some node that a process which has lost its name lives on."""
        body = json.dumps({"process": process}).encode()
        for _ in self._nodes:
            with contextlib.suppress(OSError, http.client.HTTPException):
                response = self._request(body, "/v1/superseded")
                response.read(_MAX_ANSWER_BYTES)
                if response.status == HTTPStatus.OK and response.from_node:
                    self._remember(response)
                    return
            self._move_on()

    def pause(self, failure: Failure) -> float:
        """Seconds to wait after a failure. The next node is tried at once."""
        rounds, into_round = divmod(self._failures, len(self._nodes))
        if failure.retry_after or into_round:
            return failure.retry_after
        backoff = _FIRST_BACKOFF * (1 << min(rounds, 10))
        return min(backoff, _MAX_BACKOFF) * random.uniform(0.5, 1)

    def close(self) -> None:
        self._nodes[self._index].close()
        self._greeted = False

    def _move_on(self) -> None:
        self.close()
        self._index = (self._index + 1) % len(self._nodes)

    def _exchange(self, lines: list[bytes]) -> Failure | None:
        body, began = b"".join(lines), steady_ns()
        try:
            response = self._request(body)
            failure = self._judge(lines, response, response.read(_MAX_ANSWER_BYTES))
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, socket.timeout):
                self._timeout = min(2 * self._timeout, _MAX_TIMEOUT)
            self._quickest = math.inf
            if lines:
                self.limit = min(self.limit, max(len(body) // 4, _LEAST_REQUEST_BYTES))
            return Failure(f"{self.node}: {error}")
        if failure is None:
            self._remember(response)
            if lines:
                self.late = response.getheader(_REMEASURE) == "true"
                self._adapt(len(body), (steady_ns() - began) / 1e9)
        return failure

    def _adapt(self, size: int, took: float) -> None:
        """Learns from a request that was saved."""
        # What every request takes, whatever its size, says nothing of the bandwidth.
        self._quickest = min(self._quickest, took)
        if took - self._quickest < _MAX_TIMEOUT / 8:
            self.limit = min(max(self.limit, 2 * size), self._allowed)
        wanted = max(0.9 * self._timeout, 3 * took, _FIRST_TIMEOUT)
        self._timeout = min(wanted, _MAX_TIMEOUT)

    def _request(self, body: bytes, path: str = "/v1/events") -> _Response:
        connection = self._nodes[self._index]
        connection.timeout = self._timeout
        if connection.sock:
            connection.sock.settimeout(self._timeout)
        else:
            connection.connect()
        connection.putrequest("POST", path)
        for name, value in {**self._headers, "Content-Length": len(body)}.items():
            connection.putheader(name, str(value))
        if self._ticket:
            connection.putheader(_CLOCK, "{} {} {}".format(*self._ticket, steady_ns()))
        # A proxy may refuse a large body, and hang up before it is all sent.
        with contextlib.suppress(
            BrokenPipeError, ConnectionResetError, ssl.SSLEOFError
        ):
            connection.endheaders(body)
        return cast(_Response, connection.getresponse())

    def _remember(self, response: _Response) -> None:
        """Stays with the first cluster, since another would acknowledge events too."""
        cluster, ticket = response.getheader(_CLUSTER), response.getheader(_CLOCK)
        if cluster:
            self._headers.setdefault(_CLUSTER, cluster)
        if ticket:
            self._ticket = ticket, response.received
        self._meet(response.getheader(_NODES, "").replace(",", " ").split())

    def _meet(self, members: list[str]) -> None:
        """Takes up the members that the program has not named.

        If no list has had the node in use, that is a proxy, and the members' own
        addresses may be out of reach.
        """
        if self.node not in self._members.union(members):
            return
        for address in set(members).difference(node.address for node in self._nodes):
            with contextlib.suppress(ValueError):
                self._nodes.append(_Connection(address, self._tls))
        self._members.update(members)

    def _judge(
        self, lines: list[bytes], response: _Response, text: bytes
    ) -> Failure | None:
        if response.status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE and lines:
            return self._shrink(lines)
        unknown = Failure(f"{self.node} answered {response.status}: {text[:200]!r}")
        if not response.from_node:
            return unknown
        try:
            answer = json.loads(text)
            if response.status == 200 and answer["saved"] == len(lines):
                return None
            # A node that is not sure of the position may give an old one.
            sure = answer.get("outcome") != "unknown"
            position = (sure and answer.get("processes") or [{}])[0]
            # Overload is the whole cluster's, so another node would do no better.
            wait = response.getheader("Retry-After", 1) if response.status == 429 else 0
            return Failure(
                f"{self.node}: {answer['message']}",
                answer["code"],
                int(position.get("incarnation", 0)),
                int(position.get("next_seq", 0)),
                min(int(wait), _MAX_RETRY_AFTER),
                bool(position.get("sealed")) and not answer.get("given_up"),
                int(answer.get("held_for_ns", 0)),
                int(answer.get("line", 0)),
                int(answer.get("too_old_by_ns", 0)),
            )
        except (ValueError, LookupError, TypeError, AttributeError):
            return unknown

    def _shrink(self, lines: list[bytes]) -> Failure:
        size = sum(map(len, lines))
        message = f"{self.node} refused a request of {size} bytes as too large"
        if len(lines) == 1:
            return Failure(message, "too_large")
        self.limit = self._allowed = size // 2
        return Failure(message)
