"""Prints where the delay of a traced benchmark run goes. Usage: budget.py FOLDER..."""

import struct
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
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
    "deliver",
]
ODD = ["out of step", "unchecked", "stalled", "uncued"]


class Trace:
    """One process's notes by kind. Each is its time and four numbers, and they are sorted by the first of those."""

    def __init__(self, path: Path) -> None:
        data = path.read_bytes()
        self.notes: dict[str, list[Note]] = defaultdict(list)
        for kind, *note in struct.iter_unpack("<6q", data[: len(data) // 48 * 48]):
            self.notes[chr(kind)].append(tuple(note))
        for notes in self.notes.values():
            notes.sort(key=lambda note: note[1])
        self.logged = {frozenset(note[1:3]): note[0] for note in self.notes["L"]}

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


def report(folder: Path) -> None:
    bench = Trace(next(folder.glob("bench-*")))
    nodes = [Trace(path) for path in folder.glob("node-*")]
    frames = sorted(
        ((note, node) for node in nodes for note in node.notes["R"]),
        key=lambda frame: frame[0][1],
    )
    proposed = {note[1:3]: note[0] for node in nodes for note in node.notes["P"]}
    rows, kinds = [], Counter[str]()
    for _, key, other, due, arrived in bench.notes["V"]:
        if (key >> 32) % 7 != 1:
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
        except (KeyError, IndexError):
            continue
        times += [sorted(each)[1] for each in zip(*replicas, strict=True)] + [arrived]
        rows.append(
            [arrived - due] + [times[i + 1] - times[i] for i in range(len(STAGES))]
        )
        kinds.update(
            [f"{interval // 10**6} ms"]
            + [name for bit, name in enumerate(ODD) if odd >> bit & 1]
        )
        kinds["later run"] += rows[-1][-2] > 0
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
