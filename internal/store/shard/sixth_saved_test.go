package shard

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// testdata/sixth has folders that the sixth release left when it was killed, so these tests need no history of the repository.
// After a release, point ledBySixth at it, and save its folders beside these.

var saveSixth = flag.Bool("save-sixth", false, "make testdata/sixth again, with the sixth release's program")

// savedStory is a whole log, with checkpoints after several of its entries, and a digest of that release's verdicts.
type savedStory struct {
	Kills  []replay
	Digest string
}

func digestOf(all []verdict.Verdict) string {
	h := sha256.New()
	for _, v := range all {
		fmt.Fprintln(h, v.Rule, v.Processes, v.Status, v.Reason, v.From, v.To, v.Until, v.Proven, v.Measured, v.Ended, v.Overlap, v.Message)
		for _, in := range v.Intervals {
			fmt.Fprintln(h, in.Process, in.Incarnation, in.Seq, in.Start, in.End, in.Open)
		}
	}
	return fmt.Sprintf("%x", h.Sum(nil))
}

func saveStory(t *testing.T, kind, file string) {
	m := newSeededStory(kind, 1).tell(t, stayPut)
	m.saveAll()
	story := savedStory{Digest: digestOf(m.asSixth())}
	for part := range uint64(4) {
		story.Kills = append(story.Kills, m.ledBySixth(m.index*(part+1)/8))
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	m.must(errors.Join(gob.NewEncoder(w).Encode(story), w.Close()))
	m.must(os.WriteFile(file, packed.Bytes(), 0o644))
}

func loadStory(m *member, file string) (story savedStory) {
	packed, err := os.ReadFile(file)
	m.must(err)
	r, err := gzip.NewReader(bytes.NewReader(packed))
	m.must(err)
	m.must(gob.NewDecoder(r).Decode(&story))
	return story
}

func TestTheSixthReleasesSavedFoldersAreTakenOverWhole(t *testing.T) {
	t.Parallel()
	for i, kind := range storyKinds {
		m, file := newBatchedMember(t), fmt.Sprintf("testdata/sixth/story-%d.gob.gz", i)
		if *saveSixth {
			saveStory(t, kind, file)
		}
		story := loadStory(m, file)
		for _, left := range story.Kills {
			m.openKilled(left)
			m.take(m.handover())
			m.checkpoint()
			m.restart()
			saved := m.all()[:len(m.released())]
			if s := m.Succession(); s.Role != Judging || s.From < left.Saved.Index || digestOf(saved) != story.Digest {
				t.Errorf("%s: from entry %d, it has other verdicts than were saved, or stands at %+v", kind, left.Saved.Index, s)
			}
			if faults := reportsIn(m.all()).differences(reportsIn(saved), reportsIn(saved), neverCovered); len(faults) > 0 {
				t.Errorf("%s: from entry %d: %q", kind, left.Saved.Index, faults)
			}
		}
	}
}

// Replicas of one version apply each other's logs with no handover, so they must agree in every verdict.
func TestAJudgeThatDiffersFromTheSixthsHasAHigherVersion(t *testing.T) {
	t.Parallel()
	for i := range storyKinds {
		m := newBatchedMemberOn(t, Judge{Version: sixthJudge})
		story := loadStory(m, fmt.Sprintf("testdata/sixth/story-%d.gob.gz", i))
		for index := range uint64(len(story.Kills[0].Entries)) {
			// With no batches, it has only its own verdicts.
			if data := story.Kills[0].Entries[index+1]; !isBatch(m, data) {
				m.take(data)
			}
		}
		if digestOf(m.all()) != story.Digest && CoreJudge.Version <= sixthJudge {
			t.Errorf("story %d has other verdicts: raise CoreJudge.Version", i)
		}
	}
}
