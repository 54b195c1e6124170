#!/usr/bin/env python3
"""Prints where the time of one run went, from the folders that benchmarks/machines/run left.

table.py FOLDER...

Each folder is one machine's. The program that merges the towers' results is $SKEWMON.
"""

import json
import math
import os
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

Row = dict[str, float]
TICKS = 100
STAGES = ("flush", "commit", "detect", "wait", "deliver")


def counters(path: Path) -> Row:
    """Reads the totals of a machine, and of the one process that was measured on it."""
    totals: Row = defaultdict(float)
    for line in path.read_text().splitlines():
        kind, *fields = line.split()
        if kind == "time":
            totals["time"] = float(fields[0])
        elif kind == "process":
            totals["user"], totals["system"] = map(float, fields)
        elif kind == "cpu":
            user, nice, system, idle, disk, irq, softirq, stolen = map(
                float, fields[:8]
            )
            totals.update(
                busy=user + nice + system + irq + softirq,
                idle=idle,
                disk=disk,
                stolen=stolen,
            )
        elif kind == "net" and fields[0] != "lo":
            totals["sent " + fields[0]], totals["packets " + fields[0]] = (
                float(fields[9]),
                float(fields[10]),
            )
        elif kind == "disk":
            totals["written " + fields[2]] = 512 * float(fields[9])
    return totals


def machine(folder: Path) -> Row:
    before, after = (
        counters(folder / "before.counters"),
        counters(folder / "after.counters"),
    )
    spent = {name: after[name] - before[name] for name in after}
    whole = sum(spent[name] for name in ("busy", "idle", "disk", "stolen")) / 100

    def busiest(prefix: str) -> float:
        """A tunnel or a partition counts the same bytes as the device under it."""
        return (
            max((n for name, n in spent.items() if name.startswith(prefix)), default=0)
            / spent["time"]
        )

    return {
        "computing %": spent["user"] / whole,
        "system calls %": spent["system"] / whole,
        "rest of machine %": (spent["busy"] - spent["user"] - spent["system"]) / whole,
        "disk %": spent["disk"] / whole,
        "stolen %": spent["stolen"] / whole,
        "idle %": spent["idle"] / whole,
        "cores": (spent["user"] + spent["system"]) / TICKS / spent["time"],
        "sent MB/s": busiest("sent ") / 1e6,
        "k packets/s": busiest("packets ") / 1e3,
        "written MB/s": busiest("written ") / 1e6,
        "seconds": spent["time"],
    }


def metrics(path: Path) -> Row:
    return {
        m[1]: float(m[2])
        for m in re.finditer(r"^(skewmon_\S+) (\S+)$", path.read_text(), re.MULTILINE)
    }


def node(folder: Path) -> Row:
    row = machine(folder)
    seconds = row.pop("seconds")
    before, after = (
        metrics(folder / "before.metrics"),
        metrics(folder / "after.metrics"),
    )

    def now(prefix: str) -> list[float]:
        return [n for name, n in after.items() if name.startswith("skewmon_" + prefix)]

    def rate(prefix: str) -> float:
        return (
            sum(
                n - before.get(name, 0)
                for name, n in after.items()
                if name.startswith("skewmon_" + prefix)
            )
            / seconds
        )

    row["replicas"], row["leads"] = len(now("shard_leader")), sum(now("shard_leader"))
    row["taken M/s"], row["applied M/s"] = (
        rate("sdk_events_total") / 1e6,
        rate("shard_events_total") / 1e6,
    )
    row["ns an event"] = 1e3 * row["cores"] / max(row["applied M/s"], 1e-6)
    row["entries/s"] = rate("shard_applied_index")
    row["judging %"] = (
        100 * rate('stage_seconds_sum{stage="detect"}') / max(row["replicas"], 1)
    )
    row["answers/s"] = rate("shard_answers_total")
    row["interval ms"] = 1e3 * sum(now("sdk_flush_interval"))
    row["judge lag ms"] = 1e3 * max(now("shard_judge_lag"), default=0)
    for stage in STAGES:
        label = f'{{stage="{stage}"}}'
        row[stage + " ms"] = (
            1e3
            * rate("stage_seconds_sum" + label)
            / max(rate("stage_seconds_count" + label), 1e-9)
        )
    return row


def load(folder: Path, result: Row) -> Row:
    row = machine(folder)
    shown = {
        name: row[name]
        for name in ("cores", "rest of machine %", "stolen %", "idle %", "sent MB/s")
    }
    return shown | {
        name: result.get(name, math.nan)
        for name in ("p50_ms", "p99_ms", "max_ms", "generator_lag_p99_ms")
    }


def table(rows: dict[str, Row]) -> None:
    """Prints each figure at the median machine, the 90th percentile and the highest, and then at each."""
    print("| | Median | 90% | Highest |", " | ".join(rows), "|")
    print("|---" * (4 + len(rows)) + "|")
    for figure in next(iter(rows.values()), {}):
        each = [row[figure] for row in rows.values()]
        ranked = [
            sorted(each)[round(share * (len(each) - 1))] for share in (0.5, 0.9, 1)
        ]
        print(
            "|",
            figure,
            "|",
            " | ".join(f"{n:.{0 if abs(n) >= 10 else 1}f}" for n in ranked + each),
            "|",
        )
    print()


def summary(results: list[str]) -> None:
    text = "".join(results)
    if len(results) > 1:
        merge = [os.environ.get("SKEWMON", "skewmon"), "bench", "--merge", "--json"]
        text = subprocess.run(
            merge, input=text, capture_output=True, text=True, check=False
        ).stdout
    if not all(results) or not text:
        print("Some towers gave no result: see their logs.\n")
        return
    r = json.loads(text)
    rate = r["intervals_per_second"]
    print(
        f"{r['nodes']} nodes, {r['shards']} shards, {rate / 1e6:.1f}M intervals/s:",
        f"p50 {r['p50_ms']:.0f} ms, p99 {r['p99_ms']:.0f}, worst {r['max_ms']:.0f}; towers {r['generator_lag_p99_ms']:.0f} late.",
        f"{r['alarms']} alarms, {r['missed']} missed, {r['wrong']} wrong.",
        *r.get("failures", []),
        "\n",
    )


def main(folders: list[Path]) -> None:
    results = {
        f: (f / "result.json").read_text()
        for f in folders
        if (f / "result.json").exists()
    }
    summary(list(results.values()))
    measured = [f for f in folders if (f / "after.counters").exists()]
    nodes = {f.name: node(f) for f in measured if f not in results}
    applied, taken = (
        sum(n[k] for n in nodes.values()) for k in ("applied M/s", "taken M/s")
    )
    print(
        f"{applied / min(len(nodes), 3) / taken:.2f} events saved for each one sent.\n"
    )
    table(nodes)
    table(
        {
            f.name: load(f, json.loads(results[f] or "{}"))
            for f in measured
            if f in results
        }
    )


if __name__ == "__main__":
    main([Path(name) for name in sys.argv[1:]])
