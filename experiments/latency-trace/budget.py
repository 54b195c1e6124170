"""Prints where the delay of a traced benchmark run goes. Usage: budget.py FOLDER"""

import os
import struct
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

Note = tuple[int, ...]
STAGES = "buffer trip burst probe partner commit queue judge second save deliver"
SAMPLED = 13
SPELL = 600 * 10**6


class Trace:
    """One process's notes by kind. Each is its time and four numbers. They are sorted by the first of those."""

    def __init__(self, path: Path, ahead: int = 0) -> None:
        self.path, data = path, path.read_bytes()
        self.notes: dict[str, list[Note]] = defaultdict(list)
        for kind, *note in struct.iter_unpack("<6q", data[: len(data) // 48 * 48]):
            self.notes[chr(kind)].append((note[0] - ahead, *note[1:]))
        for kind in "SRFCAEYX":
            self.notes[kind].sort(key=lambda note: note[1])
        self.logged = {frozenset(note[1:3]): note for note in self.notes["L"]}

    def first(self, kind: str, key: int) -> Note:
        notes = self.notes[kind]
        return notes[bisect_left(notes, key, key=lambda note: note[1])]

    def before(self, kind: str, time: int) -> Note:
        return self.notes[kind][bisect_left(self.notes[kind], (time + 1,)) - 1]


class Violation(NamedTuple):
    delay: int
    due: int
    stages: list[int]


def quick_trip(sender: Trace, receiver: Trace) -> int:
    """A quick message's delay, plus the receiver's clock less the sender's."""
    sent = {note[1]: note[0] for note in sender.notes["m"]}
    copies = Counter(note[1] for note in receiver.notes["r"])
    trips = sorted(
        note[0] - sent[note[1]]
        for note in receiver.notes["r"]
        if note[1] in sent and copies[note[1]] == 1
    )
    return trips[len(trips) // 10]


def on_one_clock(bench: Trace, nodes: list[Trace]) -> list[Trace]:
    """Moves the notes of other machines to the benchmark's clock, taking the quickest frames to need 0.3 ms."""
    leader = max(nodes, key=lambda node: len(node.notes["Y"]))
    cut = {note[1]: note[0] for note in bench.notes["S"]}
    trips = sorted(
        note[0] - note[3] - cut[note[1]] for note in leader.notes["R"] if note[1] in cut
    )
    ahead = trips[len(trips) // 200] - 300_000
    return [
        Trace(node.path, ahead)
        if node is leader
        else Trace(
            node.path,
            ahead + (quick_trip(leader, node) - quick_trip(node, leader)) // 2,
        )
        for node in nodes
    ]


def follow(bench: Trace, nodes: list[Trace]) -> list[Violation]:
    """Follows the frame with a violation's later start to its entry, and from there the entry that led to the verdict."""
    frames = sorted(
        ((note, node) for node in nodes for note in node.notes["R"]),
        key=lambda frame: frame[0][1],
    )
    proposed = {note[1]: note[0] for node in nodes for note in node.notes["P"][::-1]}
    one, violations = nodes[0], []

    def second(kind: str, key: int) -> int:
        return sorted(node.first(kind, key)[0] for node in nodes)[len(nodes) // 2]

    for _, key, other, due, arrived in bench.notes["V"]:
        if (key >> 32) % SAMPLED != 1:
            continue
        try:
            (taken, _, _, age, _), node = frames[
                bisect_left(frames, key, key=lambda frame: frame[0][1])
            ]
            logged, _, _, ordinal, _ = one.logged[frozenset((key, other))]
            _, index, name, _, _ = one.before("A", logged)
            own = proposed[one.first("A", one.first("F", key)[3])[2]]
            times = [due, bench.first("S", key)[0], taken - age]
            times += [max(node.before("B", own)[0], taken - age), own, proposed[name]]
            times += [second(kind, index) for kind in "CAE"]
            times += [min(batches(nodes, ordinal)), second("X", ordinal), arrived]
        except (KeyError, IndexError, ValueError):
            continue
        stages = [b - a for a, b in pairwise(times)]
        violations.append(Violation(arrived - due, due, stages))
    return sorted(violations)


def batches(nodes: list[Trace], ordinal: int) -> list[int]:
    return [
        node.first("Y", ordinal)[0]
        for node in nodes
        if node.notes["Y"] and node.notes["Y"][-1][1] >= ordinal
    ]


def means(part: Sequence[Violation]) -> str:
    columns = zip(*([v.delay, *v.stages] for v in part), strict=True)
    total, *stages = (f"{mean(column) / 1e6:.1f}" for column in columns)
    return f"{total} = {' '.join(stages)}"


def between(ranked: list[Violation], low: float, high: float) -> list[Violation]:
    return ranked[int(len(ranked) * low) : int(len(ranked) * high)]


def report_spells(
    variants: list[str], violations: list[Violation], nodes: list[Trace]
) -> None:
    """For each variant: p50, the median spell's p99, p99, a node's cores, and the stages from p10 to p90."""
    cores = defaultdict(list)
    for node in nodes:
        for a, b in pairwise(node.notes["U"]):
            cores[a[0] // SPELL].append((b[1] - a[1]) / (b[0] - a[0]))
    spells: dict[int, list[Violation]] = defaultdict(list)
    for v in violations:
        if SPELL // 4 < v.due % SPELL < SPELL * 19 // 20:
            spells[v.due // SPELL].append(v)
    for i, variant in enumerate(variants):
        own = {n: s for n, s in spells.items() if n % len(variants) == i}
        whole = sorted(v for spell in own.values() for v in spell)
        usual = median(s[len(s) * 99 // 100].delay for s in own.values())
        delays = whole[len(whole) // 2].delay, usual, whole[-len(whole) // 100].delay
        print(
            variant,
            *(f"{delay / 1e6:.0f}" for delay in delays),
            f"c{mean(c for n in own for c in cores[n]):.2f}",
            means(between(whole, 0.1, 0.9)),
        )


def report_shares(violations: list[Violation], nodes: list[Trace]) -> None:
    """What the nodes did in the measured time: cores, the applier's and the log's shares of the time, and rates."""
    start, end = min(v.due for v in violations), max(v.due for v in violations)

    def during(node: Trace, kind: str) -> list[Note]:
        return [note for note in node.notes[kind] if start < note[0] < end]

    for node in nodes:
        used, took = during(node, "U"), sorted(note[1] for note in during(node, "W"))
        applying = sum(node.first("E", a[1])[0] - a[0] for a in during(node, "A"))
        pauses = [note[1] for note in during(node, "K")] or [0]
        print(
            f"c{(used[-1][1] - used[0][1]) / (used[-1][0] - used[0][0]):.2f}",
            f"apply {applying / (end - start):.0%} log {sum(took) / (end - start):.0%}",
            f"syncs {len(took) / (end - start) * 1e9:.0f}/s {median(took) / 1e6:.1f}",
            f"{took[len(took) * 99 // 100] / 1e6:.1f} ckpt {len(pauses)}x{mean(pauses) / 1e6:.0f}",
            f"gc {len(during(node, 'G'))}",
        )


def report_stalls(
    violations: list[Violation], bench: Trace, nodes: list[Trace]
) -> None:
    """The share of the slowest 1%, and of all, that met each kind of stall, and p99 without those."""
    usual = violations[len(violations) * 9 // 10].delay
    stalls = {
        "ckpt": [note[0] for node in nodes for note in node.notes["K"]],
        "gc": [note[0] for node in nodes for note in node.notes["G"]],
        "loadgc": [note[0] for note in bench.notes["G"]],
        "sync": [note[0] for node in nodes for note in node.notes["W"] if note[1] > 4e6],
    }  # fmt: skip
    for name, ends in stalls.items():
        ends.sort()
        met = [
            bisect_left(ends, v.due - usual) < bisect_left(ends, v.due + 2 * usual)
            for v in violations
        ]
        rest = [v.delay for v, hit in zip(violations, met, strict=True) if not hit]
        p99 = rest[len(rest) * 99 // 100] if rest else 0
        print(
            f"{name} {mean(met[-len(met) // 100 :]):.0%} {mean(met):.0%} {p99 / 1e6:.0f}",
            end="; ",
        )
    print()


def report_episodes(violations: list[Violation], nodes: list[Trace]) -> None:
    """The slowest 1%, by when they began: the second, their share, the worst delay, its longest stage, and what ended then on which node."""
    start, slowest = min(v.due for v in violations), between(violations, 0.99, 1)
    episodes: list[list[Violation]] = []
    for v in sorted(slowest, key=lambda v: v.due):
        if not episodes or v.due - episodes[-1][-1].due > 50e6:
            episodes.append([])
        episodes[-1].append(v)
    for episode in sorted(episodes, key=len)[:-5:-1]:
        worst = max(episode)
        stalls = {
            f"{kind}{i}"
            for i, node in enumerate(nodes)
            for kind in "KGW"
            for note in node.notes[kind]
            if episode[0].due - 20e6 < note[0] < worst.due + worst.delay
            if kind == "G" or note[1] > 4e6
        }
        print(
            f"{(worst.due - start) / 1e9:.1f}s {len(episode) / len(slowest):.0%} {worst.delay / 1e6:.0f}",
            STAGES.split()[worst.stages.index(max(worst.stages))],
            "".join(sorted(stalls)),
            end="; ",
        )
    print()


def report_flushes(violations: list[Violation], node: Trace) -> None:
    """Each flush interval, and the second of the measured time from which it held."""
    start, frames = min(v.due for v in violations), sorted(node.notes["R"])
    changes = [b for a, b in pairwise(frames) if a[4] != b[4]]
    print("flush", *(f"{n[4] // 10**6}@{(n[0] - start) / 1e9:.1f}" for n in changes))


def report(folder: Path) -> None:
    bench = Trace(next(folder.glob("bench-*")))
    nodes = [Trace(path) for path in sorted(folder.glob("node-*"))]
    if os.environ.get("STAGE_APART"):
        nodes = on_one_clock(bench, nodes)
    violations = follow(bench, nodes)
    if len(variants := os.environ.get("STAGE_SPELLS", "").split()) > 1:
        report_spells(variants, violations, nodes)
    else:
        report_flushes(violations, nodes[0])
        print("p50", means(between(violations, 0.45, 0.55)))
        print("p90", means(between(violations, 0.88, 0.92)))
        print("top", means(between(violations, 0.99, 1)))
        report_shares(violations, nodes)
        report_episodes(violations, nodes)
    report_stalls(violations, bench, nodes)


report(Path(sys.argv[1]))
