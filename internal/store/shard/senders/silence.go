package senders

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
)

// Tick passes time in which frames could be saved.
func (t *Table) Tick(elapsed time.Duration) { t.now += elapsed }

// Now counts that time.
func (t *Table) Now() time.Duration { return t.now }

// SilenceOf returns how long ago a sender last saved a frame, less what was excused.
func (t *Table) SilenceOf(s *Sender) time.Duration { return t.now - s.heard }

// Silence describes a process, and reports whether it is still waited for, which one that has saved nothing, or is forgotten, is not.
func (t *Table) Silence(name string) (_ admission.Silence, awaited bool) {
	info, kept := t.Process(name)
	silence := admission.Silence{Process: name, Incarnation: info.Incarnation, NextSeq: info.NextSeq}
	if !kept {
		return silence, false
	}
	s := t.byName[name]
	silence.For = t.SilenceOf(s)
	return silence, !s.GivenUp
}

// EndSilence says that a process has just been refused for want of room.
func (t *Table) EndSilence(name string) {
	if s := t.byName[name]; s != nil && !s.GivenUp {
		s.heard = t.now
	}
}

// Excuse takes time off the silence of the processes that were refused meanwhile.
func (t *Table) Excuse(elapsed time.Duration, refused func(process string) bool) {
	for _, s := range t.all {
		if !s.GivenUp && refused(s.Name) {
			s.heard = min(s.heard+elapsed, t.now)
		}
	}
}

// SilentFor says that a copied process has saved nothing at its home for some time.
func (t *Table) SilentFor(s *Sender, silence time.Duration) { s.heard = min(s.heard, t.now-silence) }

// Seal has a copy take no more frames until one joins it.
func (s *Sender) Seal() { s.info.Sealed = true }

// Bury moves on the label before which a forgotten process cannot return.
func (t *Table) Bury(name string, until int64) {
	if stone, buried := t.tombstones.Find(name); buried && until > stone.Until {
		stone.Until = until
		t.tombstones.Add(name, stone)
	}
}

// GiveUp seals its incarnation.
func (s *Sender) GiveUp() { s.GivenUp, s.info.Sealed = true, true }

// Members lists the processes that have not left.
func (t *Table) Members() []string {
	return t.names(func(s *Sender) bool { return !s.info.Sealed })
}

// Contest says that another process holds a sender's name, and may for some time.
func (t *Table) Contest(s *Sender, lasting time.Duration) { s.contestedUntil = t.now + lasting }

// TookOver reports whether its newest incarnation may have had another before it.
func (s *Sender) TookOver() bool { return len(s.runs) > 1 || s.runs[0].seq > 1 }

// rivalsLast is how long an incarnation that has lost its name may be the one that is then heard.
// Without a bound, one crash would put all the time since in doubt.
const rivalsLast = int64(time.Hour)

// RivalledSince returns the label from which another incarnation may have lived beside the saved ones. No sign says which.
func (s *Sender) RivalledSince() int64 {
	if i := slices.IndexFunc(s.runs, func(r run) bool { return r.ousts && r.first >= s.Newest-rivalsLast }); i >= 0 {
		return min(s.runs[i].first, s.Began)
	}
	return s.Began
}

// IsContested reports whether that time lasts.
func (t *Table) IsContested(s *Sender) bool { return s.contestedUntil > t.now }

// Contested lists the names that two live processes hold.
func (t *Table) Contested() []string { return t.names(t.IsContested) }

func (t *Table) names(wanted func(*Sender) bool) (names []string) {
	for _, s := range t.all {
		if wanted(s) {
			names = append(names, s.Name)
		}
	}
	return names
}
