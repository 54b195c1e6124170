package truetime

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Perform gives the story to a judge. Now and then it restores that from a checkpoint, and calls look, if that is set.
func (p *Play) Perform(tb testing.TB, look func()) *Play {
	tb.Helper()
	p.open(tb, p.rules(playWhen))
	for beat := range retireBeat + 75 {
		for i, a := range p.players {
			p.act(a, beat, int64(beat*playBeat+i*playSlot))
		}
		p.standBy(beat)
		if int64(beat+2)*playBeat == p.reworded {
			p.reword(p.rules(playWhen+" && true"), p.reworded)
		}
		p.pass()
		for len(p.told) < len(p.Verdicts) {
			p.told = append(p.told, int64(beat+1)*playBeat)
		}
		if p.Watch != nil {
			p.Watch(time.Unix(0, t0+int64(beat+1)*playBeat*ms))
		}
		if p.IntN(20) == 0 {
			p.judge.restore()
			if look != nil {
				look()
			}
		}
		if p.expires {
			p.judge.expire(time.Duration(p.lasts*5/4) * time.Millisecond)
		}
	}
	return p
}

// draft makes an event on a clock that is so far ahead.
func (p *Play) draft(process string, at, ahead int64, parts ...func(*event.Event)) *event.Event {
	if p.talks && p.newest != nil && p.newest.Process != process && p.IntN(4) == 0 {
		parts = append(parts, heard(p.newest))
	}
	p.newest = p.next(process, at+ahead, parts...)
	if p.bounded {
		p.newest.HasOffset, p.newest.Offset = true, event.Range{Lo: ahead*ms - 1000, Hi: ahead*ms + 1000}
	}
	return p.newest
}

func (p *Play) standBy(beat int) {
	if p.bystander && beat < retireBeat {
		p.judge.save(p.draft("wrong", int64(beat+1)*playBeat-playSlot/2, -50, ch(0)))
	} else {
		p.judge.retire("wrong")
	}
}

func (p *Play) act(a *player, beat int, at int64) {
	if i := slices.IndexFunc(a.runs, func(run beats) bool { return run.has(beat) }); i >= 0 && (!a.freezes || !a.stall.has(beat)) {
		var parts []func(*event.Event)
		switch run := a.runs[i]; {
		case beat == run.last && a.crashes && beat == a.end():
		case beat == run.last:
			parts = append(parts, ends)
		case beat == run.first && i > 0:
			parts = append(parts, restarted, ch(a.weight[beat]))
		case beat == run.first || a.weight[beat] != a.weight[beat-1] || p.restless && p.IntN(5) == 0:
			parts = append(parts, ch(a.weight[beat]))
		}
		a.unsent = append(a.unsent, p.draft(a.name, at, 0, parts...))
	}
	for ; len(a.unsent) > 0 && !a.stall.has(beat); a.unsent = a.unsent[1:] {
		p.judge.save(a.unsent[0])
	}
	// The shard seals a listed member again for as long as it is silent.
	if beat == a.retired || beat == retireBeat {
		p.judge.retire(a.name)
	}
}
