"""Writes a release's archives: python3 make.py SKEWMON first|second|third|fourth, with that release's binary.

Each holds the folders of the nodes that were killed under load, and:

  published.jsonl   every verdict that a subscriber had been given
  before.jsonl      the events that were acknowledged
  after.jsonl       the rest of the events
  violations.jsonl  what `skewmon check` finds in all of them, under the rules that never change
  rules.json        the answer to GET /v1/rules
"""

import http.client
import json
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Event = dict[str, Any]

MS = 1_000_000
ORIGIN = 1_750_000_000_000 * MS
# A round is 200 ms, of the events' time and of the cluster's.
ROUND = 200 * MS
KILL_ROUND, ROUNDS = 76, 85
# Restarts put the nodes' checkpoints, which come every 10 s, at different entries. The
# last node has none.
RESTARTS = {12: 1, 35: 2}
CHANGE_ROUND, LEAVE_ROUND = 66, 70
# A relay stays silent about the messages that it passes on in these rounds. The first
# wait for it has run out by the kill, and the second has not.
RELAY_ROUNDS = (20, KILL_ROUND - 2)
TOWERS = [f"t{i}" for i in range(6)]
RULES = """epsilon: 5ms
topology: [[t0, t1], [t1, t2], [t2, t3], [t3, t4], [t4, t5], [t5, t0], [x, y]]
rules:
  - {name: shared, over: neighbours, when: a.channel == b.channel}
  - {name: zero, over: pairs, processes: ["t*"], when: a.channel == 0 && b.channel == 0}
  - {name: low, over: all, processes: [t0, t2, t4], when: p.channel < 4}
  - {name: idle, over: all, processes: ["w*"], when: p.channel == 200}
"""
RELEASE = sys.argv[2]
if RELEASE != "first":
    RULES += """  - {name: down, over: all, processes: ["m*"], size: 3, when: p.channel == 0}
  - {name: both, over: pairs, processes: ["m*"], when: a.channel == b.channel}
"""
if RELEASE == "fourth":
    RULES += """  - {name: long, over: neighbours, for: 150ms, when: a.channel < 4 && b.channel < 4}
  - {name: many, over: all, processes: ["t*"], at_least: 3, when: p.channel < 3}
  - {name: much, over: all, processes: [t1, t3, t5], sum: p.channel, above: 14, for: 50ms}
"""
# A fourth node is added just before the kill, so that the split is in no checkpoint.
SPLIT_ROUND = KILL_ROUND - 2
ADDED = '  - {name: near, over: pairs, processes: [t1, t4], when: "math.abs(a.channel - b.channel) < 1"}\n'


class World:
    def __init__(self) -> None:
        self.random = random.Random(1)
        self.last: dict[str, Event] = {}

    def event(
        self, name: str, at: int, channel: int | None, sender: str | None = None
    ) -> Event:
        before = self.last.get(name, {"seq": 0})
        e: Event = {
            "process": name,
            "seq": before["seq"] + 1,
            "time": at,
            "hlc": [at, 0],
        }
        if channel is not None:
            e["state"] = {"channel": channel}
        if sender in self.last and self.last[sender]["time"] < at:
            e["received"] = [
                {
                    key: self.last[sender][key]
                    for key in ("process", "seq", "time", "hlc")
                }
            ]
        if name in TOWERS[:3]:
            bounds = [{"ref": 7, "lo": -300_000, "hi": 300_000}]
            e["measured"] = {"wall": 0, "acked": 0, "bounds": bounds}
        self.last[name] = e
        return e

    def restarts(self, number: int, at: int) -> Iterator[Event]:
        """A member ends and returns at one instant, which the second release counts as two members."""
        yield self.event("m0", at, number % 2)
        if number > 0:
            yield {**self.event("m1", at, None), "incarnation": number, "last": True}
            del self.last["m1"]
        yield {**self.event("m1", at, 0), "incarnation": number + 1}

    def round(self, number: int) -> Iterator[Event]:
        start = ORIGIN + number * ROUND
        for offset in sorted(self.random.sample(range(1, 200), 14)):
            i = self.random.randrange(len(TOWERS))
            sender = self.random.choice([None, TOWERS[i - 1], TOWERS[i - 5]])
            yield self.event(
                TOWERS[i], start + offset * MS, self.random.randrange(8), sender
            )
        for name in TOWERS:
            yield self.event(name, start + ROUND - 1, None)
        if number in RELAY_ROUNDS:
            # Only the relay's events can show whether x had let go before y took the channel.
            yield self.event("x", start + 10 * MS, 100)
            yield self.event("x", start + 50 * MS, 101)
            yield self.event("relay", start + 51 * MS, None)
            yield self.event("y", start + 52 * MS, 100, "relay")
        # Later releases judge these otherwise: one member of a pattern ends, and the other goes on.
        yield self.event("w0", start + 60 * MS, 200 + number % 2)
        if number <= LEAVE_ROUND:
            yield {
                **self.event("w1", start + 61 * MS, 200),
                "last": number == LEAVE_ROUND,
            }
        if RELEASE != "first":
            yield from self.restarts(number, start + 70 * MS)
        yield self.event("x", start + 100 * MS, 101)
        yield self.event("y", start + 101 * MS, 102)


def lines(events: list[Event]) -> bytes:
    return "".join(json.dumps(e, separators=(",", ":")) + "\n" for e in events).encode()


def ask(
    address: str, path: str, body: bytes | None = None, method: str | None = None
) -> bytes:
    for _ in range(100):
        try:
            request = urllib.request.Request(
                f"http://{address}{path}", body, method=method
            )
            with urllib.request.urlopen(request, timeout=10) as answer:
                return bytes(answer.read())
        except OSError:
            time.sleep(0.1)
    raise SystemExit(f"{address} does not answer {path}")


def follow(address: str, into: list[bytes]) -> None:
    try:
        with urllib.request.urlopen(
            f"http://{address}/v1/verdicts?status=all&follow=true"
        ) as answer:
            into.extend(answer)
    except (OSError, http.client.HTTPException):  # The node was killed.
        return


def free_address() -> str:
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{s.getsockname()[1]}"


def make(binary: str, work: Path, name: str, flags: list[str]) -> None:
    world, rules = World(), work / "rules.yaml"
    rounds = [list(world.round(number)) for number in range(ROUNDS)]
    before = [
        e for events in rounds[:KILL_ROUND] for e in events if e["process"] != "relay"
    ]
    after = [e for events in rounds for e in events if e not in before]
    after += [
        {**world.event(p, ORIGIN + ROUNDS * ROUND, None), "last": True}
        for p in [*TOWERS, "x", "y", "w0", "relay"]
    ]
    rules.write_text(RULES)
    addresses = sorted(free_address() for _ in range(3))
    splits = name == "splitting"

    def start(i: int) -> subprocess.Popen[bytes]:
        place = [
            "--listen",
            addresses[i],
            "--peers",
            ",".join(addresses),
            "--data",
            str(work / f"node-{i}"),
        ]
        return subprocess.Popen(
            [binary, "node", *place, "--rules", str(rules), "--disk", "32MiB", *flags]
        )

    nodes = [start(i) for i in range(3)]
    published: list[bytes] = []
    try:
        for address in addresses:
            ask(address, "/readyz")
        subscriber = threading.Thread(target=follow, args=(addresses[0], published))
        subscriber.start()
        began = time.monotonic()
        for number, events in enumerate(rounds[:KILL_ROUND]):
            time.sleep(max(began + number * ROUND / 1e9 - time.monotonic(), 0))
            if number in RESTARTS:
                nodes[RESTARTS[number]].kill()
                nodes[RESTARTS[number]].wait()
                nodes[RESTARTS[number]] = start(RESTARTS[number])
            if splits and number == SPLIT_ROUND:
                addresses.append(free_address())
                nodes.append(start(3))
                time.sleep(1)
                add = ["cluster", "add", addresses[3], "--cluster", addresses[0]]
                nodes.append(subprocess.Popen([binary, *add]))
                while not list(work.glob("node-*/shard-1/log/*")):
                    time.sleep(0.001)
            if number == CHANGE_ROUND:
                ask(addresses[0], "/v1/rules", (RULES + ADDED).encode(), "PUT")
            ask(
                addresses[0],
                "/v1/events",
                lines([e for e in events if e["process"] != "relay"]),
            )
        in_force = ask(addresses[0], "/v1/rules")
    finally:
        for node in nodes:
            node.kill()
        for node in nodes:
            node.wait()
    subscriber.join()
    (work / "all.jsonl").write_bytes(lines(before + after))
    check = [
        binary,
        "check",
        "--json",
        "--status",
        "violated",
        "--rules",
        str(rules),
        str(work / "all.jsonl"),
    ]
    with zipfile.ZipFile(
        Path(__file__).parent / RELEASE / (name + ".zip"),
        "w",
        zipfile.ZIP_DEFLATED,
        compresslevel=9,
    ) as out:
        out.writestr(
            "published.jsonl",
            b"".join(line for line in published if line.endswith(b"}\n")),
        )
        out.writestr("before.jsonl", lines(before))
        out.writestr("after.jsonl", lines(after))
        out.writestr(
            "violations.jsonl",
            subprocess.run(check, stdout=subprocess.PIPE, check=False).stdout,
        )
        out.writestr("rules.json", in_force)
        for file in sorted(work.glob("node-*/**/*")):
            if file.is_file():
                out.write(file, file.relative_to(work))


ARCHIVES = {
    "one-shard": ["--shards", "1"],
    "three-shards": ["--shards", "3"],
    "expiring": ["--shards", "1", "--retain", "4s"],
}
if RELEASE != "first":
    ARCHIVES["splitting"] = []
for archive, archive_flags in ARCHIVES.items():
    with tempfile.TemporaryDirectory() as folder:
        make(sys.argv[1], Path(folder), archive, archive_flags)
