"""Prints where the delay of a traced benchmark run goes. Usage: budget.py FOLDER..."""

import os
import struct
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

Note = tuple[int, ...]
STAGES = [
    "sdk",
    "uplink",
    "burst",
    "probe",
    "propose",
    "commit",
    "queue",
    "judge",
    "later",
    "publish",
    "second",
    "save",
    "deliver",
]
SPELL = 600 * 10**6
ODD = ["out of step", "unchecked", "stalled", "uncued"]


class Trace:
    """One process's notes by kind. Each is its time and four numbers, and they are sorted by the first of those."""

    def __init__(self, path: Path, ahead: int = 0) -> None:
        self.path, data = path, path.read_bytes()
        self.notes: dict[str, list[Note]] = defaultdict(list)
        for kind, *note in struct.iter_unpack("<6q", data[: len(data) // 48 * 48]):
            self.notes[chr(kind)].append((note[0] - ahead, *note[1:]))
        for notes in self.notes.values():
            notes.sort(key=lambda note: note[1])
        self.logged = {frozenset(note[1:3]): note[0] for note in self.notes["L"]}

        self.ordinals = {frozenset(note[1:3]): note[3] for note in self.notes["L"]}

    def first(self, kind: str, key: int) -> Note:
        notes = self.notes[kind]
        return notes[bisect_left(notes, key, key=lambda note: note[1])]

    def judging(self, index: int, pair: frozenset[int]) -> list[int]:
        """When an entry was committed, when the next run of the judge began and ended, and when the verdict came."""
        run, logged = self.first("J", index), self.logged[pair]
        return [
            self.first("C", index)[0],
            run[0],
            min(self.first("E", run[1])[0], logged),
            logged,
        ]


def quick_trip(sender: Trace, receiver: Trace) -> int:
    """A quick message's delay, plus the receiver's clock less the sender's."""
    sent = {note[1:3]: note[0] for note in sender.notes["m"]}
    copies = Counter(note[1:3] for note in receiver.notes["r"])
    trips = sorted(
        note[0] - sent[note[1:3]]
        for note in receiver.notes["r"]
        if note[1:3] in sent and copies[note[1:3]] == 1
    )
    return trips[len(trips) // 10]


def on_one_clock(bench: Trace, nodes: list[Trace]) -> list[Trace]:
    """Moves the notes of other machines to the benchmark's clock, taking the quickest frames to need 0.5 ms."""
    leader = max(nodes, key=lambda node: len(node.notes["Y"]))
    cut = {note[1]: note[0] for note in bench.notes["S"]}
    trips = sorted(
        note[0] - note[3] - cut[note[1]] for note in leader.notes["R"] if note[1] in cut
    )
    ahead = trips[len(trips) // 200] - 500_000
    return [
        Trace(node.path, ahead)
        if node is leader
        else Trace(
            node.path,
            ahead + (quick_trip(leader, node) - quick_trip(node, leader)) // 2,
        )
        for node in nodes
    ]


def report_spells(
    variants: list[str], spells: dict[int, list[list[int]]], nodes: list[Trace]
) -> None:
    """For each variant: p50, the median spell's p99, p99, cores, and the stages of the slowest 5% of the calmer spells."""
    cores = defaultdict(list)
    for node in nodes:
        for a, b in pairwise(node.notes["U"]):
            cores[a[0] // SPELL].append((b[1] - a[1]) / SPELL)
    for i, variant in enumerate(variants):
        own = {
            n: sorted(rows)
            for n, rows in spells.items()
            if n % len(variants) == i and len(rows) > 100
        }
        whole = sorted(row[0] for rows in own.values() for row in rows)
        ranked = sorted(own.values(), key=lambda rows: rows[len(rows) * 99 // 100])
        tail = [
            row
            for rows in ranked[: len(ranked) * 2 // 3 + 1]
            for row in rows[len(rows) * 95 // 100 :]
        ]
        usual = median(rows[len(rows) * 99 // 100][0] for rows in ranked)
        print(
            f"{variant} {median(whole) / 1e6:.0f} {usual / 1e6:.0f} {whole[len(whole) * 99 // 100] / 1e6:.0f}",
            f"c{mean(c for n in own for c in cores[n]):.2f} |",
            *(
                f"{mean(stage) / 1e6:.1f}"
                for stage in list(zip(*tail, strict=True))[1:]
            ),
        )
    for kind in "WK":
        took = sorted(note[1] / 1e6 for note in nodes[0].notes[kind]) or [0]
        print(
            f"{kind} n{len(took)} {median(took):.1f} {took[len(took) * 99 // 100]:.1f} {took[-1]:.0f}",
            end="; ",
        )
    print("gc", nodes[0].notes["U"][-1][2] - nodes[0].notes["U"][8][2])


def report_stalls(
    spans: list[tuple[int, int]], bench: Trace, nodes: list[Trace]
) -> None:
    """The percentage of the slowest violations, and of all, that met each kind of stall, and p99 without those."""
    spans.sort()
    usual = spans[len(spans) * 9 // 10][0]
    stalls = {
        "checkpoint": [note[0] for node in nodes for note in node.notes["K"]],
        "gc": [note[0] for node in nodes for note in node.notes["G"]],
        "load gc": [note[0] for note in bench.notes["G"]],
        "sync": [
            note[0] for node in nodes for note in node.notes["W"] if note[1] > 7e6
        ],
    }
    for name, ends in stalls.items():
        ends.sort()
        met = [
            bisect_left(ends, due - usual) < bisect_left(ends, due + usual)
            for _, due in spans
        ]
        rest = [span[0] for span, hit in zip(spans, met, strict=True) if not hit] or [0]
        print(
            f"{name} {mean(met[-len(met) // 100 :]):.0%} {mean(met):.0%} {rest[len(rest) * 99 // 100] / 1e6:.0f}",
            end="; ",
        )
    print()


def report(folder: Path) -> None:
    bench = Trace(next(folder.glob("bench-*")))
    nodes = [Trace(path) for path in folder.glob("node-*")]
    if os.environ.get("STAGE_APART"):
        nodes = on_one_clock(bench, nodes)
    frames = sorted(
        ((note, node) for node in nodes for note in node.notes["R"]),
        key=lambda frame: frame[0][1],
    )
    proposed = {note[1:3]: note[0] for node in nodes for note in node.notes["P"]}
    leader = max(nodes, key=lambda node: len(node.notes["Y"]))
    spans: list[tuple[int, int]] = []
    rows, kinds = [], Counter[str]()
    spells: dict[int, list[list[int]]] = defaultdict(list)
    for _, key, other, due, arrived in bench.notes["V"]:
        if (key >> 32) % 29 != 1:
            continue
        try:
            index = nodes[0].first("F", key)[3]
            (taken, _, odd, age, interval), node = frames[
                bisect_left(frames, key, key=lambda frame: frame[0][1])
            ]
            probes = node.notes["B"]
            probed = probes[bisect_left(probes, (taken,)) - 1][0] if probes else taken
            times = [
                due,
                bench.first("S", key)[0],
                taken - age,
                max(probed, taken - age),
                taken,
            ]
            times.append(proposed[nodes[0].first("E", index)[2:4]])
            replicas = [each.judging(index, frozenset((key, other))) for each in nodes]
            ordinal = nodes[0].ordinals[frozenset((key, other))]
            published, released = (
                sorted(each.first(kind, ordinal)[0] for each in nodes)[1]
                for kind in "HX"
            )
            seconded = leader.first("Y", ordinal)[0]
        except (KeyError, IndexError):
            continue
        times += [sorted(each)[1] for each in zip(*replicas, strict=True)] + [
            published,
            seconded,
            released,
            arrived,
        ]
        rows.append(
            [arrived - due] + [times[i + 1] - times[i] for i in range(len(STAGES))]
        )
        spans.append((arrived - due, due))
        if SPELL // 4 < due % SPELL < SPELL * 19 // 20:
            spells[due // SPELL].append(rows[-1])
        kinds.update(
            [f"{interval // 10**6} ms"]
            + [name for bit, name in enumerate(ODD) if odd >> bit & 1]
        )
        kinds["later run"] += rows[-1][-2] > 0
    report_stalls(spans, bench, nodes)
    if variants := os.environ.get("STAGE_SPELLS", "").split():
        report_spells(variants, spells, nodes)
        return
    rows.sort()
    print(
        folder.name,
        ", ".join(
            f"{kind} {count / len(rows):.1%}" for kind, count in sorted(kinds.items())
        ),
    )
    if cues := sorted(note[1] / 1e6 for node in nodes for note in node.notes["Q"]):
        print(
            f"cues began {median(cues):.1f} ms late, and {cues[len(cues) * 99 // 100]:.1f} at p99"
        )
    print("    " + "".join(f"{name:>8}" for name in ["total", *STAGES]))
    for name, low, high in (("p50", 0.45, 0.55), ("p99", 0.985, 0.995)):
        part = rows[int(len(rows) * low) : int(len(rows) * high)]
        print(
            f"{name} "
            + "".join(f"{mean(stage) / 1e6:8.1f}" for stage in zip(*part, strict=True))
        )


for argument in sys.argv[1:]:
    report(Path(argument))
