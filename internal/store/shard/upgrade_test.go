package shard

import (
	"archive/zip"
	"errors"
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// releasedEntries returns a whole log that an earlier release wrote.
func releasedEntries(t *testing.T, name string) (entries [][]byte) {
	t.Helper()
	must := newMember(t).must
	archive, err := zip.OpenReader("testdata/" + name + ".zip")
	must(err)
	defer archive.Close()
	disk := vfs.NewMem(1)
	files, _ := fs.Glob(archive, "node-0/shard-0/log/*")
	for _, file := range files {
		content, err := fs.ReadFile(archive, file)
		must(errors.Join(err, vfs.WriteFile(disk, path.Join("log", path.Base(file)), content)))
	}
	log, err := wal.Open(disk, "log", wal.Options{SegmentBytes: 1 << 20})
	must(err)
	defer log.Close()
	first, last := log.Bounds()
	all, err := log.Entries(first, last+1, math.MaxInt32)
	must(err)
	for _, e := range all {
		if e.Kind == 0 && len(e.Data) > 0 {
			entries = append(entries, e.Data)
		}
	}
	return entries
}

// judgedBy returns an entry for each word: "old", a judge's tick such as "4", a handover such as ">5", or "-" for any other.
func judgedBy(words string) (entries [][]byte) {
	for word := range strings.FieldsSeq(words) {
		var b entry.Builder
		b.Start(entry.ID{})
		switch judge, _ := strconv.Atoi(strings.TrimPrefix(word, ">")); {
		case word[0] == '>':
			b.Handover(entry.Handover{Judge: judge})
		case judge != 0:
			b.Admitted(entry.Admitted{Judge: judge})
		}
		data := b.Bytes()
		data[0] = bridgeEntries
		if word == "old" {
			data[0] = thirdEntries
		}
		entries = append(entries, data)
	}
	return entries
}

func TestWhichFoldersNeedTheBridge(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// The checkpoint has the state's format, or 0 if there is none, and lies between the two runs of entries.
		before            string
		state             byte
		after             string
		needs, replayable bool
	}{
		"empty":                                  {replayable: true},
		"the bridge's own, with no checkpoint":   {after: "- 5", replayable: true},
		"the bridge's own":                       {"- 5", 9, "- 5", false, true},
		"the third release's, with none":         {after: "old old", needs: true},
		"the third release's":                    {"old", 7, "old", true, false},
		"converted, but not yet saved":           {"old", 7, "old - 5", true, false},
		"converted":                              {"old -", 9, "5", false, false},
		"the fourth release's":                   {"- 4", 8, "4", true, false},
		"saved before its first tick":            {"-", 9, "- 4", true, false},
		"saved at its split":                     {"4 -", 9, "", true, false},
		"and handed over since":                  {"4 -", 9, ">5 5", true, false},
		"saved at the handover":                  {"4 >5", 9, "", false, false},
		"and handed over twice":                  {"4 >5", 9, ">5 5", false, false},
		"about to be handed on":                  {"4 >5", 9, ">6", false, false},
		"left behind by peers that have gone on": {"4", 8, "4 >5 5 >6 6 -", false, false},
	} {
		m := newMember(t)
		log, err := wal.Open(m.disk, "log", wal.Options{SegmentBytes: 1 << 20})
		m.must(err)
		for i, data := range judgedBy(c.before + " " + c.after) {
			m.must(log.Append([]wal.Entry{{Index: uint64(i + 1), Term: 1, Data: data}}))
		}
		stored := replica.Stored{Log: log}
		if c.state != 0 {
			stored.Checkpoint = replica.Checkpoint{Index: uint64(len(judgedBy(c.before))), State: []byte{c.state}}
		}
		if needs, replayable := NeedsBridge(stored), Replayable(log); needs != c.needs || replayable != c.replayable {
			t.Errorf("%s: it needs the bridge: %v, and can be replayed: %v", name, needs, replayable)
		}
		stored.Close()
	}
}

func TestTheBridgeIsPreferredWhereOnlyItsJudgeIsSureToRepeatItself(t *testing.T) {
	t.Parallel()
	const summed = 1
	for name, c := range map[string]struct {
		fill    func(*entry.Builder)
		prefers bool
	}{
		"the first rules":  {func(b *entry.Builder) { b.Rules(entry.Rules{Version: 1}) }, false},
		"a change of them": {func(b *entry.Builder) { b.Rules(entry.Rules{Version: 2}) }, true},
		"a batch":          {func(b *entry.Builder) { b.Verdicts(entry.Verdicts{Last: 1, Data: []byte{0}}) }, false},
		"only a checksum":  {func(b *entry.Builder) { b.Verdicts(entry.Verdicts{Last: 1, Data: []byte{summed, 7}}) }, true},
	} {
		for _, ending := range []string{"5", ">7"} {
			m := newMember(t)
			log, err := wal.Open(m.disk, "log", wal.Options{SegmentBytes: 1 << 20})
			m.must(err)
			var b entry.Builder
			b.Start(entry.ID{})
			c.fill(&b)
			for i, data := range slices.Concat(judgedBy("5"), [][]byte{b.Bytes()}, judgedBy(ending)) {
				m.must(log.Append([]wal.Entry{{Index: uint64(i + 1), Term: 1, Data: data}}))
			}
			stored, saved := replica.Stored{Log: log}, replica.Stored{Log: log, Checkpoint: replica.Checkpoint{Index: 2}}
			if got := PrefersBridge(stored); got != (c.prefers && ending == "5") || PrefersBridge(saved) {
				t.Errorf("%s, and then %q: it prefers the bridge: %v, and after a checkpoint: %v", name, ending, got, PrefersBridge(saved))
			}
			stored.Close()
		}
	}
}

func TestAMachineRefusesWhatOnlyTheBridgeCanTake(t *testing.T) {
	t.Parallel()
	for _, data := range judgedBy("old 4") {
		if err := newMember(t).Apply(1, data); !errors.Is(err, replica.ErrTooOld) {
			t.Errorf("the entry %x gives %v", data, err)
		}
	}
	m := newMember(t)
	m.Close()
	if err := m.Open(m.store, replica.Checkpoint{Index: 1, State: []byte{bridgeState - 1}}); !errors.Is(err, replica.ErrTooOld) {
		t.Errorf("the fourth release's checkpoint gives %v", err)
	}
}
