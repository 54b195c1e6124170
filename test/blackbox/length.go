//go:build unix

package main

import (
	"math"
	"slices"
	"sort"
	"time"
)

// checkLength requires a timeline's last span to cover a second, give or take the wait for the next event.
// When a tower returns, all its absence is decided at once. So is a backlog.
func (f *fleet) checkLength(timeline []*verdict, outages []span) {
	v := timeline[len(timeline)-1]
	excess := v.To.Sub(v.From) - time.Second
	paused := func(name string) bool {
		t := f.byName[name]
		return t.returns && t.longestPause(span{v.From.UnixNano(), v.To.UnixNano()}) >= int64(excess)
	}
	switch {
	case v.Status == "violated" || f.byOldJudge(v) || excess <= 500*time.Millisecond || slices.ContainsFunc(v.Processes, paused):
	case f.savedAtOnce(v):
		count("long spans whose events came together", 1)
	case v.seen+epsilon < v.From.Add(time.Second+presentLasts).UnixNano():
		fail("a long span was read before its first second was past", v)
	case f.inBacklog(v):
		count("long spans of a backlog", 1)
	case f.judgeLagged(v):
		count("long spans of a judge that was behind", 1)
	case *shards > 1 && len(timeline) > 1 && behindAfterOutage(v, f.firstSecondSaved(v), timeline[len(timeline)-2].seen, outages):
		count("long spans of a shard that was catching up", 1)
	default:
		fail("a span hides much over a second of progress", v, "read at", timeText(v.seen), "saved at", timeText(f.firstSecondSaved(v)), "judged at", timeText(f.firstSecondJudged(v)))
	}
}

// savedAtOnce reports whether one of a span's own towers had not saved its first second until about the span's end.
// There was then no progress to show in between.
func (f *fleet) savedAtOnce(v *verdict) bool {
	due := v.From.Add(time.Second).UnixNano()
	return slices.ContainsFunc(v.Processes, func(name string) bool {
		t := f.byName[name]
		return v.To.Sub(t.savedAt(t.before(due)+1)) <= 500*time.Millisecond+f.rules[v.rule()].turn
	})
}

// presentLasts is the age from which time is past, and need not be cut into seconds.
const presentLasts = 2 * time.Second

// inBacklog reports whether a span's first second was past by the time that it was saved and had its turn,
// and the span ends where the present then was. The judge may go on for a second before it publishes.
func (f *fleet) inBacklog(v *verdict) bool {
	due, saved := v.From.Add(time.Second).UnixNano(), f.firstSecondSaved(v)
	judged := f.afterWorking(saved, f.rules[v.rule()].turn)
	return judged-due >= int64(presentLasts) && v.To.UnixNano() <= max(judged, saved+int64(time.Second))
}

// judgeLagged is inBacklog for events that were saved in time, but judged late. The span itself is no evidence of that:
// no violation of any predicate may have got past its first second within another. The rules then take turns for a second.
func (f *fleet) judgeLagged(v *verdict) bool {
	due, judged := v.From.Add(time.Second).UnixNano(), f.firstSecondJudged(v)+int64(time.Second)
	return judged-due >= int64(presentLasts) && v.To.UnixNano() <= judged
}

// findProgress notes how far the judge was seen to have come. It goes by violations, which do not wait for a span to end.
func (f *fleet) findProgress(followed []*verdict) {
	for _, v := range followed {
		if v.Status == "violated" && (len(f.progress) == 0 || v.From.After(f.progress[len(f.progress)-1].From)) {
			f.progress = append(f.progress, v)
		}
	}
}

// firstSecondJudged returns when a violation from after a span's first second was first read, or 0 if none was.
func (f *fleet) firstSecondJudged(v *verdict) int64 {
	i := sort.Search(len(f.progress), func(i int) bool { return f.progress[i].From.Sub(v.From) >= time.Second })
	if i == len(f.progress) {
		return 0
	}
	return f.progress[i].seen
}

// findStalls lists the times in which the cluster acknowledged nothing, though most towers send many times as often.
func (f *fleet) findStalls() {
	const shortest = int64(200 * time.Millisecond)
	var acks []int64
	for _, t := range f.towers {
		for _, s := range t.saves {
			acks = append(acks, s.at)
		}
	}
	slices.Sort(acks)
	for i := 1; i < len(acks); i++ {
		if acks[i]-acks[i-1] >= shortest {
			f.stalls = append(f.stalls, span{acks[i-1], acks[i]})
		}
	}
}

// afterWorking returns when the cluster had worked for so long since a time. It can decide nothing while it can save nothing.
func (f *fleet) afterWorking(since int64, length time.Duration) int64 {
	end := since + int64(length)
	for _, stall := range f.stalls {
		if since <= stall.from && stall.from < end {
			end += stall.to - stall.from
		}
	}
	return end
}

// firstSecondSaved returns when all that a span's first second may need had been acknowledged.
func (f *fleet) firstSecondSaved(v *verdict) (saved int64) {
	due := v.From.Add(time.Second).UnixNano()
	for _, t := range f.towers {
		i := sort.Search(len(t.events), func(i int) bool { return t.events[i].truth > due })
		// Any tower that was at work then may have been waited for, as a relay.
		atWork := i < len(t.events) && t.events[i].truth < due+int64(time.Second)
		if atWork || slices.Contains(v.Processes, t.name) {
			saved = max(saved, t.savedAt(i+1).UnixNano())
		}
	}
	return saved
}

// behindAfterOutage is inBacklog for a shard that judges events later than their homes saved them. A large group's pair waits up to
// a second for its turn. Late copies show only in when the verdict before was read, after which the judge may go on for a second too.
func behindAfterOutage(v *verdict, saved, seenBefore int64, outages []span) bool {
	const second = int64(time.Second)
	due, judged := v.From.UnixNano()+second, max(saved, seenBefore+second)+second
	return judged-due >= int64(presentLasts) && slices.ContainsFunc(outages, func(outage span) bool {
		return outage.from <= due && v.To.UnixNano() <= min(outage.to+second, judged)
	})
}

// longestPause returns the most time between two events, of those around a span.
func (t *tower) longestPause(s span) (longest int64) {
	i := sort.Search(len(t.events), func(i int) bool { return t.events[i].truth > s.from })
	for i = max(i, 1); i < len(t.events) && t.events[i-1].truth < s.to; i++ {
		longest = max(longest, t.events[i].truth-t.events[i-1].truth)
	}
	if t.events[len(t.events)-1].truth < s.to {
		return math.MaxInt64
	}
	return longest
}
