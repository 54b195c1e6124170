package reading

import (
	"context"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// A cursor is a tag of the cluster and then, for each shard, the ordinal of the
// last verdict passed, all in base 36 with dots between. The shard whose verdict
// the cursor came with has an underscore for its dot, unless that is shard 0.
// An ordinal is followed by a tilde and its shard.Era, unless it is older than those or is no verdict's.
// Every replica numbers verdicts alike, so a cursor is good on any node. These stand
// for a shard's two ends in a query. A subscription gives out only real ordinals.
const (
	atOldest = -1
	atNewest = -2
)

// ParseCursor returns an ordinal for each shard that may be read, also if the cursor is older than some.
func (d *Desk) ParseCursor(ctx context.Context, cursor string) (ordinals []int64, _ error) {
	if strings.Count(strings.Replace(cursor, "_", ".", 1), ".") > d.cluster.View().Roster.Born() {
		if err := d.cluster.LearnRoster(ctx); err != nil {
			return nil, err
		}
	}
	v := d.cluster.View()
	tag, shards := v.tag(), v.Roster.Born()
	switch cursor {
	case "":
		return slices.Repeat([]int64{atOldest}, shards), nil
	case api.Now:
		return slices.Repeat([]int64{atNewest}, shards), nil
	}
	parts := strings.Split(strings.Replace(cursor, "_", ".", 1), ".")
	for _, part := range parts[1:] {
		if ordinal, _, ok := cutPlace(part); ok {
			ordinals = append(ordinals, ordinal)
		}
	}
	if parts[0] != tag && len(ordinals) > 0 && len(ordinals) == len(parts)-1 {
		return nil, api.Errorf(api.CodeWrongCluster, "%q is a cursor of another cluster; if the cluster was replaced on purpose, start again without a cursor", cursor)
	}
	if parts[0] == tag && len(parts) == 1+len(ordinals) && len(ordinals) > shards {
		// It is from after a split that a restore has undone.
		return nil, errCursorLost
	}
	founders := len(v.Roster.Shards) - len(v.Roster.Splits())
	if parts[0] != tag || len(parts) != 1+len(ordinals) || len(ordinals) < founders {
		return nil, api.Errorf(api.CodeBadInput, "%q is not a cursor of this cluster", cursor)
	}
	for child, seats := range v.Roster.Shards[:len(ordinals)] {
		if seats.Lost == 0 {
			continue
		}
		// A reader that has yet to come to the gate may have been given its place before that moved.
		if ordinals[child] == int64(seats.After) && ordinals[seats.Split.Parent] < int64(seats.Gate()) {
			ordinals[child] = int64(seats.Gate())
		}
		// So may one that was put at the gate, in a place that is no verdict's.
		for _, shard := range []int{seats.Split.Parent, child} {
			if ordinals[shard] == int64(seats.After) && eraIn(cursor, shard) == 0 {
				ordinals[shard] = int64(seats.Gate())
			}
		}
	}
	for _, seats := range v.Roster.Shards[len(ordinals):shards] {
		ordinals = append(ordinals, heirOf(ordinals[seats.Split.Parent], seats))
	}
	return ordinals, nil
}

// frame is a cursor without one shard's ordinal. A run of verdicts from that shard shares it, so
// that the work for each does not grow with the number of shards.
type frame struct{ head, tail string }

func (f frame) around(b []byte, ordinal int64, eras shard.Eras) []byte {
	return append(appendPlace(append(b, f.head...), ordinal, eras), f.tail...)
}

func (s *subscription) frameOf(shard int) frame {
	if s.strand.Of > 0 {
		return frame{}
	}
	head, tail := []byte(s.tag), []byte(nil)
	for i := range s.feeds {
		switch f := &s.feeds[i]; {
		case i < shard:
			head = appendPlace(append(head, '.'), f.after, f.eras)
		case i > shard:
			tail = appendPlace(append(tail, '.'), f.after, f.eras)
		}
	}
	if shard == 0 {
		return frame{string(head) + ".", string(tail)}
	}
	return frame{string(head) + "_", string(tail)}
}

// Cursor implements api.Subscription.
func (s *subscription) Cursor() string { return string(s.AppendCursor(make([]byte, 0, 64))) }

// AppendCursor implements api.Subscription.
func (s *subscription) AppendCursor(b []byte) []byte {
	f, last := s.reading, &s.emitted
	if f == nil {
		f = &s.feeds[s.strand.Shard]
		return s.frameOf(s.strand.Shard).around(b, f.after, f.eras)
	}
	if len(last.text) == 0 {
		last.frame = s.frameOf(f.shard)
	}
	if era := f.era(); len(last.text) == 0 || f.after/36 != last.higher || era != last.era {
		last.text, last.higher, last.era = last.around(last.text[:0], f.after, f.eras), f.after/36, era
		last.digit = len(last.head) + len(appendBase36(make([]byte, 0, 16), uint64(f.after))) - 1
	}
	last.text[last.digit] = base36[f.after%36]
	return append(b, last.text...)
}

// emitted is the cursor of a run's last verdict, unless its text is empty. Most often the next differs in one digit.
type emitted struct {
	frame
	text []byte
	// digit is the offset of the ordinal's last, and higher is what the others stand for.
	digit  int
	higher int64
	era    uint32
}

// ShardIn returns the shard of the verdict that came with a valid cursor.
func ShardIn(cursor string) int {
	if before, _, marked := strings.Cut(cursor, "_"); marked {
		return strings.Count(before, ".")
	}
	return 0
}

// Verdict shows look the verdict that came with a cursor.
func (d *Desk) Verdict(ctx context.Context, cursor string, look func(*verdict.Verdict)) error {
	if _, err := d.cluster.Routable(ctx); err != nil {
		return err
	}
	ordinals, err := d.ParseCursor(ctx, cursor)
	if err != nil {
		return err
	}
	shard, found := ShardIn(cursor), false
	if want := ordinals[shard]; want > 0 {
		p, err := d.askPage(ctx, shard, PageQuery{After: want - 1, Filter: portable(api.Filter{Window: past.Window{Extensions: true}}), First: true, Latest: true})
		if err == nil {
			err = verdictlog.ReadBatch(p.Batch, func(ordinal uint64, v *verdict.Verdict) {
				if int64(ordinal) == want && !p.Eras.Denies(ordinal, eraIn(cursor, shard)) {
					found = true
					look(v)
				}
			})
		}
		if found || err != nil && !isAhead(err) {
			return err
		}
	}
	return api.Errorf(api.CodeNotFound, "no verdict has the cursor %q", cursor)
}

// resolve turns a cursor's ordinal into the log's.
func resolve(log *verdictlog.Log, after int64) int64 {
	switch expired, last := log.Bounds(); after {
	case atOldest:
		return int64(expired)
	case atNewest:
		return int64(last)
	default:
		return after
	}
}
