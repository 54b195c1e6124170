"""Builds skewmon with probes, and leaves the tree as it is. Usage, at a tree's root: build.py PROGRAM"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

PACKAGE = "experiments/latency-trace/stagetrace"
IMPORT = f'import st "github.com/skewmon/skewmon/{PACKAGE}"'

# Each probe is a folder, a text that one of its lines has, and the code that follows that line.
PROBES = [
    ("sdk", "f := p.encoder.Cut(p.takeSpare())", "st.Sample('S', st.Key(p.ev.Process, p.ev.Seq), 0, 0, 0)"),
    ("internal/ingest", "admitted, early := l.admit(lastSeq)", "st.Sample('R', st.Key(l.stream.Process, lastSeq), 0, socktime.Now()-arrived, int64(set.FlushEvery))"),
    ("internal/ingest", "r.pollUntilQuiet(every, began)", "st.Note('B', 0, 0, 0, 0)"),
    ("internal/ingest", "func (p *pacer) interval() time.Duration {", 'if ms := st.Knob("f"); ms > 0 && p.behind { return fullFlush } else if ms > 0 { return time.Duration(ms) * time.Millisecond }'),
    ("internal/store/replica", "func (r *Replica) Propose(data []byte) error {", "st.Note('P', st.Name(data), 0, 0, 0)"),
    ("internal/store/wal", "func (l *Log) write(entries []Entry) error {", "defer st.Time('W')()"),
    ("internal/cluster/node/host", "func (g *Group) committed(index uint64, data []byte) {", "st.Note('C', int64(index), 0, 0, 0)"),
    ("internal/cluster/node/host", "b.builder.Verdicts(v)", "st.Note('Y', int64(v.Last), 0, 0, 0)"),
    ("internal/store/shard", "func (m *Machine) Apply(index uint64, data []byte) error {", "st.Note('A', int64(index), st.Name(data), 0, 0); defer st.Note('E', int64(index), 0, 0, 0)"),
    ("internal/store/shard", "func (m *Machine) Checkpoint() (", "defer st.Time('K')()"),
    ("internal/store/shard", "func (m *Machine) addFrames() error {", "defer func(first int) { for _, f := range m.outcome.Frames[min(first, len(m.outcome.Frames)):] { st.Sample('F', st.Key(f.Process, f.Seq+uint64(f.Count)-1), 0, int64(m.outcome.Index), 0) } }(len(m.outcome.Results))"),
    ("internal/store/shard/verdictlog", "func (l *Log) Append(v *verdict.Verdict) {", "if i := v.Intervals; len(i) == 2 { st.Sample('L', st.Key(i[0].Process, i[0].Seq), st.Key(i[1].Process, i[1].Seq), int64(l.head.ordinal)+int64(len(l.fresh))+1, 0) }"),
    ("internal/store/shard/verdictlog", "l.released.Store(ordinal)", "st.Note('X', int64(ordinal), 0, 0, 0)"),
    ("internal/cluster/transport", "uint32(size)), head...)", "defer func() { st.Note('m', st.Name(l.queue[len(l.queue)-size:]), 0, 0, 0) }()"),
    ("internal/cluster/transport", "if len(message) > 0 {", "st.Note('r', st.Name(message), 0, 0, 0)"),
    ("internal/testbed/bench/referee", "r.score.Real++", "if key := int64(last.tower)<<32 | int64(last.Seq); r.phase(p, last.truth.due()) != nil { st.Sample('V', key, int64(first.tower)<<32|int64(first.Seq), last.truth.due(), l.arrived) }"),
]  # fmt: skip


def with_probes() -> dict[Path, str]:
    """The files that get one. Lines keep their numbers, so profiles stay true."""
    texts: dict[Path, str] = {}
    for folder, anchor, code in PROBES:
        sources = [p for p in Path(folder).glob("*.go") if anchor in p.read_text()]
        path = next((p for p in sorted(sources) if "_test" not in p.name), None)
        if path is None:
            sys.exit(f"no file in {folder} has: {anchor}")
        text = texts.get(path) or re.sub(
            r"(?m)^package \w+$", rf"\g<0>; {IMPORT}", path.read_text(), count=1
        )
        start = text.index(anchor)
        if anchor.startswith("func"):
            end, code = start + re.search(r" \{\s", text[start:]).end() - 1, code + ";"  # type: ignore[union-attr]
        else:
            end = start + len(anchor)
            code = code + ";" if anchor.endswith("{") else ";" + code
        texts[path] = text[:end] + code + text[end:]
    return texts


def build(program: str) -> None:
    own = Path(__file__).resolve().parent / "stagetrace/stagetrace.go"
    replace = {f"{PACKAGE}/stagetrace.go": str(own)}
    with tempfile.TemporaryDirectory() as scratch:
        for number, (path, text) in enumerate(with_probes().items()):
            replace[str(path)] = f"{scratch}/{number}.go"
            Path(replace[str(path)]).write_text(text)
        overlay = Path(scratch, "overlay.json")
        overlay.write_text(json.dumps({"Replace": replace}))
        command = ["go", "build", f"-overlay={overlay}", "-o", program, "./cmd/skewmon"]
        subprocess.run(command, check=True)


build(sys.argv[1])
