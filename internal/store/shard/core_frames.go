package shard

import (
	"cmp"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// rounds sorts an entry's frames so that no process has two in one round. Each frame is then admitted by what
// became of the one before, which is known only once the engine has decoded that. Most entries are one round.
type rounds struct {
	frames [][]int
	// counts is by the senders' IDs, and is zero but for those in counted. strangers has the names that have no ID yet.
	counts    []int32
	counted   []uint32
	strangers map[string]int32
	// offers are those of the present round, and offered says more of each.
	offers  []core.Offer
	offered []offered
}

type offered struct {
	frame int
	// sender is nil until its process has saved something.
	sender *senders.Sender
	// first is the label of the frame's first event, if that begins an incarnation.
	first int64
	// floor is the label before which it is not judged, if it begins a copy or ends that one's absence. Otherwise it is Dawn.
	floor int64
}

// of returns the indexes of the frames that have no result yet, round by round.
func (r *rounds) of(table *senders.Table, frames []entry.Frame, results []admission.Result) [][]int {
	if r.strangers == nil {
		r.strangers = map[string]int32{}
	}
	clear(r.strangers)
	r.counts = append(r.counts, make([]int32, max(len(table.All())-len(r.counts), 0))...)
	r.counted = r.counted[:0]
	used := 0
	for i := range frames {
		if results[i].Status != admission.Saved {
			continue
		}
		round := r.count(senderOf(table, &frames[i]), frames[i].Process)
		if round == len(r.frames) {
			r.frames = append(r.frames, nil)
		}
		if round == used {
			r.frames[round], used = r.frames[round][:0], used+1
		}
		r.frames[round] = append(r.frames[round], i)
	}
	for _, id := range r.counted {
		r.counts[id] = 0
	}
	return r.frames[:used]
}

// count returns how many frames of a process it has been shown before.
func (r *rounds) count(s *senders.Sender, name string) int {
	if s == nil {
		r.strangers[name]++
		return int(r.strangers[name] - 1)
	}
	id := s.Info().ID
	r.counts[id], r.counted = r.counts[id]+1, append(r.counted, id)
	return int(r.counts[id] - 1)
}

func senderOf(table *senders.Table, f *entry.Frame) *senders.Sender {
	return table.Recall(f.Process, uint64(f.Handle))
}

func (j *coreJudge) add(frames []entry.Frame, results []admission.Result) (err error) {
	r := &j.rounds
	for _, round := range r.of(j.senders, frames, results) {
		r.offers, r.offered = r.offers[:0], r.offered[:0]
		for _, i := range round {
			f := &frames[i]
			offer, s := core.Offer{Frame: &f.Frame}, senderOf(j.senders, f)
			offer.Memo, offer.Since, offer.Anew.From = j.joinOf(f)
			first := offer.Anew.From
			if first != 0 {
				results[i], offer.Anew.Shift = s.AdmitAnew(&f.Frame, first)
			}
			if offer.Anew.Shift == 0 {
				results[i], first = j.admit(s, &f.Frame, offer.Memo != nil)
			}
			if results[i].Status == admission.Saved {
				offer.SkipTo, offer.Archived = skipOf(s), true
				offer.Turn = f.Key && s != nil && j.m.outlivedChunk(s.Info().ID, f)
				r.offers = append(r.offers, offer)
				r.offered = append(r.offered, offered{i, s, first, j.floorOfCopy(&offer)})
			}
		}
		j.engine.Take(r.offers)
		for n := range r.offered {
			o := &r.offered[n]
			result, offer := &results[o.frame], &r.offers[n]
			if offer.Err != nil {
				result.Status, result.Err = admission.Malformed, offer.Err
			} else {
				err = cmp.Or(err, j.save(&frames[o.frame], result, offer, o))
			}
		}
		for _, o := range r.offered {
			j.followContest(o.sender)
		}
	}
	return err
}

// admit also refuses an incarnation that begins in time which can no longer be judged, and otherwise returns its first label.
func (j *coreJudge) admit(s *senders.Sender, f *event.Frame, joins bool) (r admission.Result, first int64) {
	if r = j.senders.Admit(s, f, joins); r.Status == admission.Sealed {
		j.m.rehearseSealed(f.Stream)
	}
	if r.Status != admission.Saved || f.Seq != 1 {
		return r, 0
	}
	first, r.Err = column.FirstLabel(f, int64(j.newest.Epsilon))
	floor := j.engine.Position(f.Process).Floor
	if s == nil {
		floor = max(floor, j.senders.ForgottenUntil(f.Process))
	}
	switch {
	case r.Err != nil || first >= floor || j.m.copies(f.Process):
		// A copy's home has acknowledged it.
	case j.m.rehearsal != nil:
		if s == nil || !s.GivenUp {
			j.m.rehearseTooOld(event.Range{Lo: first, Hi: floor})
		} else {
			// If the judge in charge has sealed it too, that time is a gap already.
			j.m.rehearseSealed(event.Stream{Process: s.Name, Incarnation: s.Info().Incarnation})
		}
	default:
		r.Err = admission.Closed{Until: floor, By: time.Duration(floor - first)}
	}
	if r.Err != nil {
		r.Status = admission.Malformed
	}
	return r, first
}

func (j *coreJudge) floorOfCopy(o *core.Offer) int64 {
	if o.Frame.Seq != 1 && o.Memo == nil || !j.m.copies(o.Frame.Process) {
		return column.Dawn
	}
	if at := j.engine.Position(o.Frame.Process); at.Watermark == column.Dawn || at.Left && !at.Listed {
		return at.Floor
	}
	return column.Dawn
}

// save completes the result of a frame that the engine has taken.
func (j *coreJudge) save(f *entry.Frame, r *admission.Result, o *core.Offer, was *offered) error {
	first := was.first
	if o.Memo != nil && o.Head != nil && f.Seq > 1 {
		first = min(o.Head.Label, cmp.Or(o.Since, column.Dusk))
	}
	if since := min(first, cmp.Or(o.Since, column.Dusk)); since < was.floor {
		j.loseCopy(f.Process, since)
	}
	if f.Seq == 1 && j.m.mayMissGiveUps() {
		j.rehearseReturn(f.Process, first)
	}
	labels := senders.Span{First: first, Last: o.Watermark}
	j.noteSlew(&f.Frame, labels)
	if o.Anew.Shift != 0 {
		was.sender.SetAside(o.Anew.Shift)
	}
	was.sender = j.senders.Save(was.sender, &f.Frame, labels, o.Last)
	info := was.sender.Info()
	r.Process, r.Incarnation, r.NextSeq = info.ID, info.Incarnation, info.NextSeq
	if o.Head != nil {
		r.Memo = o.Head.Memo()
	}
	j.reached = max(j.reached, min(o.Watermark, cmp.Or(j.m.clusterTime, column.Dusk)))
	return j.m.record(f, r)
}

// coreHistory serves the engine, whose caller holds the machine's lock.
type coreHistory struct{ j *coreJudge }

// Frames allows for a page that is not a chunk, as in an earlier release's history.
func (h coreHistory) Frames(stream event.Stream, seq uint64, count int) (frames []event.Frame, _ error) {
	pos, saved := h.j.senders.Position(stream, seq)
	if !saved {
		return nil, history.ErrExpired
	}
	info, _ := h.j.senders.Process(stream.Process)
	for end := pos + uint64(count); pos < end; {
		chunk, err := h.j.m.history.Locate(info.ID, pos).Read()
		if err != nil {
			return nil, err
		}
		at := chunk.Pos
		for _, f := range chunk.Frames {
			if pos <= at && at < end {
				frames = append(frames, f)
			}
			at += uint64(f.Count)
		}
		pos = chunk.End
	}
	return frames, nil
}
