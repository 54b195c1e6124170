package core

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Stretch is time for which another judge had found that a condition may have held. Its first events may have expired,
// so it counts towards the rule's `for`, and proves nothing.
type Stretch struct {
	Rule string
	// Pair is nil for a rule over all.
	Pair []string
	event.Range
}

// earlierKept is how long the judge keeps those. It has their kept events from the start, so it comes to them at once.
const earlierKept = 10 * time.Minute

// earlierStretches has the Config's.
type earlierStretches map[string]event.Range

func stretchKey(rule string, pair []string) string {
	return rule + "\x00" + strings.Join(slices.Sorted(slices.Values(pair)), "\x00")
}

func newEarlierStretches(stretches []Stretch) earlierStretches {
	all := earlierStretches{}
	for _, s := range stretches {
		key := stretchKey(s.Rule, s.Pair)
		if other, known := all[key]; !known || s.Lo < other.Lo {
			all[key] = s.Range
		}
	}
	return all
}

// heldSince returns the start of the one that a label lies in, or else the label.
func (all earlierStretches) heldSince(r *rules.Rule, p *verdict.Predicate, label int64) int64 {
	if len(all) == 0 {
		return label
	}
	pair := p.Processes
	if r.Over == rules.All {
		pair = nil
	}
	if held, known := all[stretchKey(r.Name, pair)]; known && label <= held.Hi {
		return min(held.Lo, label)
	}
	return label
}

func (all earlierStretches) visit(c *serial.Codec) {
	serial.Slice(c, new(slices.Sorted(maps.Keys(all))), func(key *string) {
		c.String(key)
		held := all[*key]
		serial.Ints(c, &held.Lo, &held.Hi)
		all[*key] = held
	})
}

// Recall tells the judge of a saved verdict that an earlier release's checkpoint may have forgotten.
func (j *Judge) Recall(v *verdict.Verdict) {
	for _, r := range j.rules {
		if recorder, records := r.kernel.(kernel.Recorder); records && r.Name == v.Rule {
			recorder.Recall(v)
		}
	}
}
