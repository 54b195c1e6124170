package shard

import (
	"bytes"
	_ "embed"
	"encoding/gob"
	"maps"
	"os/exec"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// A member only logs the entries of earlier releases. Before it takes any other, the bridge's
// machine applies them, in a program of its own, and the member opens that one's checkpoint.

// The versions of the entries of the first three releases.
const firstEntries, secondEntries, thirdEntries = 2, 3, 4

//go:embed testdata/replay.go
var replaySource string

type replay struct {
	Saved replica.Checkpoint
	Files map[string][]byte
	// An entry with no data stands for a batch of that machine's verdicts. The result has those.
	Entries map[uint64][]byte
	// The result has the checkpoint after entry SaveAt, or else after the Last.
	Last, SaveAt uint64
	// Child has the shard take every predicate at a split.
	Child bool
	// Leads has that machine record its own refusals in the ticks. The result then has every entry.
	Leads bool
	// Results says what became of each frame.
	Results []struct{ Status, Incarnation, NextSeq, Pos uint64 }
}

// replayOn has a release's machine go on from an earlier replay to the end of the member's log.
func (m *member) replayOn(release string, from replay) (result replay) {
	from.Entries, from.Last, from.Child = m.log.entries, m.index, m.config.Share != nil
	var in, complaint bytes.Buffer
	m.must(gob.NewEncoder(&in).Encode(from))
	cmd := exec.CommandContext(m.Context(), released.Program(m, release, replaySource))
	cmd.Stdin, cmd.Stderr = &in, &complaint
	out, err := cmd.Output()
	if err != nil {
		m.Fatalf("%s: %v: %s", release, err, &complaint)
	}
	m.must(gob.NewDecoder(bytes.NewReader(out)).Decode(&result))
	return result
}

// crossBridge adds an empty entry, at which the bridge's own judge takes over.
func (m *member) crossBridge(from replay) {
	var b entry.Builder
	b.Start(entry.ID{})
	data := b.Bytes()
	data[0] = bridgeEntries
	m.record(data)
	m.openReplayed(m.replayOn(released.Fifth, from))
}

// openReplayed starts the member from a replay's checkpoint, and applies the rest of its log.
func (m *member) openReplayed(result replay) {
	m.Close()
	maps.Copy(m.log.entries, result.Entries)
	for name, content := range result.Files {
		m.must(vfs.WriteFile(m.disk, "d/"+name, content))
	}
	m.saved, m.unbridged, m.forBridge = result.Saved, false, false
	m.restart()
}
