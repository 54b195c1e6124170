"""Sorts the differences between two judges' transcripts of the recorded stories."""

import collections
import itertools
import os
import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

# Comparing the spans of a longer timeline would take too long.
MOST_VERDICTS = 1500


class Violation(NamedTuple):
    at: float
    certainty: str
    cited: tuple[str, ...]
    late: bool
    folded: bool


class Span(NamedTuple):
    start: float
    end: float
    status: str
    late: bool


class Story(NamedTuple):
    size: int
    name: str
    where: str
    family: str


@dataclass
class Timeline:
    violations: list[Violation] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)

    def status(self, at: float) -> str:
        if covering := [s.status for s in self.spans if s.start <= at < s.end]:
            return next((status for status in covering if status != "clear"), "clear")
        begun = [v.at for v in self.violations if v.at <= at and not v.late]
        if not begun:
            return "none"
        ended = any(max(begun) < s.end <= at and not s.late for s in self.spans)
        follows = any(s.start > at for s in self.spans) or any(
            v.at > at for v in self.violations
        )
        if follows and not ended:
            return "violated"
        return "none" if any(max(begun) < s.end for s in self.spans) else "tail"

    def counterpart(self, v: Violation, epsilon: float) -> Violation | None:
        """Finds another witness of the same moment."""
        near = [x for x in self.violations if abs(x.at - v.at) <= 2 * epsilon]
        if not near and self.status(v.at + 1e-3) in ("violated", "tail"):
            return max((x for x in self.violations if x.at <= v.at), default=None)
        return max(near, key=lambda x: x.certainty, default=None)


def parse(transcript: str, wide: set[str]) -> dict[tuple[str, str], Timeline]:
    timelines: dict[tuple[str, str], Timeline] = collections.defaultdict(Timeline)
    for words in (line.split(" ") for line in transcript.splitlines()):
        if len(words) < 4:
            continue
        rule, late, _ = words[0].partition("/")
        start, folded, end = words[2].partition("..")
        timeline = timelines[rule, "" if rule in wide else words[1]]
        if words[3] in ("proven", "possible"):
            timeline.violations.append(
                Violation(
                    float(start), words[3], tuple(words[4:]), bool(late), bool(folded)
                )
            )
        else:
            timeline.spans.append(Span(float(start), float(end), words[3], bool(late)))
    return timelines


def unmatched(
    mine: Timeline, theirs: Timeline, word: str, loose: bool, epsilon: float
) -> Iterator[tuple[str, str]]:
    """Yields the kind and time of each violation or proof that the other judge lacks."""
    by_citation = {v.cited: v for v in theirs.violations}
    for v in mine.violations:
        other = by_citation.get(v.cited)
        if other is None and loose:
            other = theirs.counterpart(v, epsilon)
        if other is None:
            if not any(x.folded for x in theirs.violations):
                yield f"{word} {v.certainty} in {theirs.status(v.at + 1e-3)}", str(v.at)
        elif v.certainty == "proven" and other.certainty != "proven":
            yield f"{word} proof", str(v.at)


def changed_spans(
    old: Timeline, new: Timeline, epsilon: float
) -> Iterator[tuple[str, str]]:
    spans = old.spans + new.spans
    cuts = {at for s in spans for at in (s.start, s.end)} | {
        v.at for v in old.violations + new.violations if spans
    }
    for start, end in itertools.pairwise(sorted(cuts)):
        was, now = old.status((start + end) / 2), new.status((start + end) / 2)
        if (
            end - start > 2 * epsilon + 0.01
            and was != now
            and {was, now} != {"tail", "violated"}
        ):
            yield f"{was}->{now}", f"{start}..{end}"


def differences(rules: str, old_text: str, new_text: str) -> dict[str, str]:
    """Gives the first place of each kind of difference."""
    number, unit = re.findall(r'epsilon"?: *"?([\d.]+)(ms|us|µs|s)', rules)[0]
    epsilon = float(number) * {"ms": 1, "s": 1000}.get(unit, 0.001)
    named = [
        (re.findall(r"[\w-]+", text)[0], text)
        for text in re.split(r"name: *", rules)[1:]
    ]
    names = {name for name, _ in named}
    wide = {name for name, text in named if "over: all" in text} or (
        names if "over: all" in rules else set()
    )
    loose = names if "for:" in rules else wide
    olds, news = parse(old_text, wide), parse(new_text, wide)
    found: dict[str, str] = {}
    for key in sorted(olds.keys() | news.keys()):
        old, new = olds[key], news[key]
        if sum(len(t.spans) + len(t.violations) for t in (old, new)) > MOST_VERDICTS:
            old.spans, new.spans = [], []
        for kind, where in itertools.chain(
            unmatched(old, new, "lost", key[0] in loose, epsilon),
            unmatched(new, old, "new", key[0] in loose, epsilon),
            changed_spans(old, new, epsilon),
        ):
            found.setdefault(kind, f"{key[0]} {key[1]} {where}")
    return found


def family(rules: str) -> str:
    kind = (
        "count"
        if "at_least" in rules or "sum:" in rules
        else "all"
        if "over: all" in rules
        else "pair"
    )
    return kind + ("+for" if "for:" in rules else "")


def classify(folder: Path) -> dict[str, list[Story]]:
    kinds: dict[str, list[Story]] = collections.defaultdict(list)
    paths, same, alike = sorted(folder.glob("[!.]*.story")), 0, 0
    for path in paths:
        rules, events, old = path.read_text().split("====\n")[:3]
        replayed = path.with_suffix(".new")
        new = (
            replayed.read_text().split("====\n")[0]
            if replayed.exists()
            else "FAILED hang"
        )
        if new.startswith("FAILED"):
            cause = "change" if "change at" in events else new[7:50].split("\n")[0]
            kinds[f"FAILED {cause}"].append(
                Story(len(events), path.stem, "", family(rules))
            )
        elif new == old:
            same += 1
        else:
            found = differences(rules, old, new)
            alike += not found
            for kind, where in found.items():
                skew = "S " if " skew" in old + new else "  "
                kinds[skew + kind].append(
                    Story(len(events), path.stem, where, family(rules))
                )
    print(len(paths), "stories", same, "same", alike, "alike")
    return kinds


def main(pattern: str = "", examples: str = "0") -> None:
    for kind, stories in sorted(classify(Path(os.environ.get("D", "stories"))).items()):
        if not re.search(pattern, kind):
            continue
        shortest: dict[str, Story] = {}
        for story in sorted(stories):
            shortest.setdefault(story.name.rsplit(".", 1)[0], story)
        families = dict(
            collections.Counter(story.family for story in shortest.values())
        )
        print(f"{kind:28} {len(stories):4} in {len(shortest):3} tests", families)
        for story in list(shortest.values())[: int(examples)]:
            print("     ", story.size, story.family, story.name, "@", story.where)


if __name__ == "__main__":
    main(*sys.argv[1:])
