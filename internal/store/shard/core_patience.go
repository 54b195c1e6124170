package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// mostLimits is how many values of max_silence are kept. The oldest stands for all before it.
const mostLimits = 16

// silenceLimits has each value of max_silence with its date, oldest first. The newest may be pending.
type silenceLimits []silenceLimit

type silenceLimit struct {
	from  int64
	limit time.Duration
}

// set takes the place of any that were to apply from no earlier.
func (l *silenceLimits) set(from int64, limit time.Duration) {
	kept := slices.DeleteFunc(*l, func(old silenceLimit) bool { return old.from >= from })
	if n := len(kept); n == 0 || kept[n-1].limit != limit {
		kept = append(kept, silenceLimit{from, limit})
	}
	*l = kept[max(len(kept)-mostLimits, 0):]
}

// at returns the index of the one that applies at a label.
func (l *silenceLimits) at(label int64) int {
	i := len(*l) - 1
	for i > 0 && (*l)[i].from > label {
		i--
	}
	return i
}

func (l *silenceLimits) visit(c *serial.Codec) {
	serial.Slice(c, (*[]silenceLimit)(l), func(s *silenceLimit) { serial.Ints(c, &s.from, (*int64)(&s.limit)) })
}

func (j *coreJudge) leastSilence() time.Duration {
	return slices.MinFunc(j.limits, func(a, b silenceLimit) int { return cmp.Compare(a.limit, b.limit) }).limit
}

func (j *coreJudge) maxSilence() time.Duration { return j.limits[j.limits.at(j.reached)].limit }

// patienceWith is how long a process is waited for. That goes by the rules of the time which its
// silence has reached, and is at least the part of it that the rules before had allowed.
func (j *coreJudge) patienceWith(s *senders.Sender) time.Duration {
	i := j.limits.at(s.Newest + int64(j.senders.SilenceOf(s)))
	now := j.limits[i]
	if i > 0 && now.from > s.Newest {
		return max(now.limit, min(time.Duration(now.from-s.Newest), j.limits[i-1].limit))
	}
	return now.limit
}
