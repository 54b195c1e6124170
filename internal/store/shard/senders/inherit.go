package senders

import (
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/store/shard/released"
)

// Inherit returns the table that the fifth release's judge had. began dates the first event of a run that is kept.
func Inherit(old *released.Judge, began func(id uint32, pos uint64) (label int64, ok bool)) *Table {
	t := New()
	t.now, t.tombstones = old.Now, old.Tombstones
	for id, p := range old.Processes {
		newest := p.Runs[len(p.Runs)-1]
		s := &Sender{
			Name: p.Name, spent: p.Spent, heard: p.Heard, GivenUp: p.GivenUp, contestedUntil: p.ContestedUntil,
			First: p.First, ContestedTo: p.First,
			info: admission.Info{
				ID: uint32(id), Incarnation: newest.Incarnation, NextSeq: newest.Seq + p.Events - newest.Pos,
				Sealed: p.Sealed, Events: p.Events, Asked: p.Asked,
			},
		}
		first := p.First
		for i, r := range p.Runs {
			if label, dated := began(uint32(id), r.Pos); dated {
				first = max(first, label)
			}
			// How its incarnations ended is not read, so any of them may live on.
			fresh := i == 0 || r.Incarnation != p.Runs[i-1].Incarnation
			if s.runs = append(s.runs, run{r.Incarnation, r.Seq, r.Pos, r.Opening, first, fresh && i > 0}); fresh {
				s.Began = first
			}
		}
		for _, stint := range p.Stints {
			if stint.Silent {
				s.Marks.Lapses = append(s.Marks.Lapses, Lapse{stint.Stop, stint.Until})
			}
		}
		for _, contest := range p.Contests {
			s.NoteContest(contest.Lo, contest.Hi)
			s.ContestedTo = max(s.ContestedTo, contest.Hi)
		}
		t.all, t.byName[s.Name] = append(t.all, s), s
	}
	return t
}
