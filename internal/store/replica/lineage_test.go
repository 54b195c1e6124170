package replica

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// history returns the lineage of a log that has a word for each entry: its term's digit, and then its data,
// which is Housekeeping, OldData or Data by its first letter. The log has lost its first entries before an upgrade.
func history(t *testing.T, words string, lost int) *Lineage {
	t.Helper()
	log, err := wal.Open(vfs.NewMem(1), "log", wal.Options{SegmentBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	var entries []wal.Entry
	for i, word := range strings.Fields(words) {
		entries = append(entries, wal.Entry{Index: uint64(i + 1), Term: uint64(word[0] - '0'), Data: []byte(word[1:])})
	}
	if lost > 0 {
		err = log.Reset(uint64(lost), entries[lost-1].Term)
	}
	if err != nil || log.Append(entries[lost:]) != nil {
		t.Fatal("cannot write the log")
	}
	tr := tracer{log, func(data []byte) Worth { return map[byte]Worth{'h': Housekeeping, 'o': OldData}[data[0]] }}
	l, err := tr.lineageOf(manifest{Checkpoint: Checkpoint{Index: uint64(lost)}})
	for index := uint64(lost); err == nil && index < uint64(len(entries)); index += 2 {
		l, err = tr.extend(l, min(index+2, uint64(len(entries))))
	}
	if err != nil {
		t.Fatal(err)
	}
	return &l
}

func TestALineageShowsWhatAnotherHistoryHasOfItsData(t *testing.T) {
	const group = "1 1o 1o 2 2oA 2o 3 3hB 3d 3h 4 4dC 4d"
	for name, c := range map[string]struct {
		copy                string
		groupLost, copyLost int
		found               Finding
		forked              bool
	}{
		"empty":                                 {"", 0, 0, Holds, false},
		"a prefix":                              {"1 1o 1o 2 2oA 2o 3 3hB 3d", 0, 0, Holds, false},
		"longer":                                {group + " 4d", 0, 0, Unsure, false},
		"longer by housekeeping":                {group + " 5 5hD", 0, 0, Holds, false},
		"the same terms in another run":         {"1 1o 1o 2 2oA 2o 3 3hX 3d", 0, 0, Lacks, true},
		"another run that only kept house":      {"1 1o 1o 2 2oA 2o 3 3hX 3h", 0, 0, Holds, true},
		"another run that has got further":      {"1 1o 1o 2 2oA 2o 3 3hX 3h 3h 3h 3h 3h 3h 3d", 0, 0, Lacks, true},
		"a term that the group cut short":       {"1 1o 1o 2 2oA 2o 3 3hB 3d 3h 3d", 0, 0, Lacks, true},
		"an old release's fork":                 {"1 1o 1o 2 2oX", 0, 0, Lacks, true},
		"an old backup of what has expired":     {"1 1o 1o", 5, 0, Holds, false},
		"an old backup that has itself expired": {"1 1o 1o 2 2oA 2o", 0, 5, Holds, false},
		"an old backup that has since run":      {"1 1o 2 2dX", 5, 0, Lacks, true},
	} {
		g, other := history(t, group, c.groupLost), history(t, c.copy, c.copyLost)
		// That is all that a peer is sent.
		sent := g.since(other.lastData)
		if found, forked := sent.Find(other), other.forked(&sent); found != c.found || forked != c.forked {
			t.Errorf("%s: found %d, and forked is %v", name, found, forked)
		}
	}
}
