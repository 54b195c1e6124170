package core

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Two versions of a rule publish under one name, so a predicate's new verdicts must wait for its old ones.
//
// For pairs, each member waits at the date of the change until the old version is done with it. So a dead member
// delays only its own pairs. A rule over all waits as a whole, but not for ever: the change may have dropped a dead member.

// handover is what a rule that has ended keeps for its successors.
type handover struct {
	// published is how far a rule over all has come, and has been since movedAt.
	published int64
	movedAt   time.Duration
	// overtaken says that a successor has stopped waiting for it.
	overtaken bool
	// taken has the hashes of the sets of members for which a successor has published meanwhile.
	taken []uint32
}

// stalled is longer than any wait of a rule whose members all go on.
const stalled = timeline.Patience + time.Second

// predecessors lists the rules that may yet publish earlier time of the same predicates.
func (j *Judge) predecessors(r *rule) (earlier []*rule) {
	for _, old := range j.rules {
		if old == r {
			break
		}
		// One that was amended may have had other members in the time that it has yet to publish.
		fixed := len(old.Patterns)+len(r.Patterns) == 0 && old.amendedAt == column.Dawn
		if old.Name != r.Name || (old.Over == rules.All) != (r.Over == rules.All) || old.overtaken {
			continue
		}
		if r.Over != rules.All || !fixed || len(old.Processes) == len(r.Processes) && hasAll(old.Processes, r.Processes) {
			earlier = append(earlier, old)
		}
	}
	return earlier
}

// handOver lets a rule go on where its predecessors are done. It reports whether that may give it work.
func (j *Judge) handOver(r *rule) (more bool) {
	if r.Front < column.Dusk {
		return j.handOverWhole(r)
	}
	if r.Over == rules.All {
		return false
	}
	var ready []int32
	for chunk := range int32(len(r.Held)) {
		for m := range r.Held.In(chunk) {
			if j.watermarks[r.Members[m].Process] > r.begins {
				ready = append(ready, m)
			}
		}
	}
	if len(ready) == 0 {
		return false
	}
	for _, old := range j.predecessors(r) {
		ready = slices.DeleteFunc(ready, func(m int32) bool { return !old.reachedEnd(&j.processes[r.Members[m].Process]) })
		if len(ready) > 0 {
			waiting := j.waitingIn(old)
			ready = slices.DeleteFunc(ready, func(m int32) bool { return waiting[r.Members[m].Track.Name] })
		}
	}
	for _, m := range ready {
		r.noteHeld(j.watermarks[r.Members[m].Process])
		r.Held.Remove(m)
		r.Behind.Add(m)
	}
	return len(ready) > 0
}

// noteHeld notes that the time up to a label has waited for the version before.
func (r *rule) noteHeld(label int64) {
	r.Waited = max(r.Waited, min(label, r.begins+int64(stalled)))
}

// reachedEnd reports whether a rule has no more windows for a process, but those that wait for another.
func (r *rule) reachedEnd(p *process) bool {
	s := p.seatIn(r)
	return s == nil || s.member == released || r.Marks[s.member].Old >= r.Until || r.cameAfterEnd(s.member)
}

// cameAfterEnd reports whether a member began too late to have a window.
func (r *rule) cameAfterEnd(m int32) bool {
	return r.Until <= r.Marks[m].Begin && r.Marks[m].Begin < column.Dusk
}

func (r *rule) allCameAfterEnd() bool {
	for m := range r.Everyone {
		if !r.cameAfterEnd(m) {
			return false
		}
	}
	return true
}

// waitingIn names the members of those lines that have had all their windows, and have yet to publish.
func (j *Judge) waitingIn(old *rule) map[string]bool {
	waiting := map[string]bool{}
	old.kernel.Lines(func(s timeline.Status) {
		behind := func(name string) bool { return !old.reachedEnd(&j.processes[j.ids[name]]) }
		if s.Holds && !slices.ContainsFunc(s.Predicate.Processes, behind) {
			for _, name := range s.Predicate.Processes {
				waiting[name] = true
			}
		}
	})
	return waiting
}

func (j *Judge) handOverWhole(r *rule) (more bool) {
	waits := false
	for _, old := range j.predecessors(r) {
		published := int64(column.Dawn)
		old.kernel.Lines(func(s timeline.Status) {
			if s.Predicate != nil && !s.Predicate.Late() {
				published = s.Published
			}
		})
		// Nothing is gained by giving the old one up while this one waits for a member too.
		if published > old.published || old.budget.behind || !r.AtFront {
			old.published, old.movedAt = published, j.now
		}
		switch {
		case published >= old.Until:
		case j.now >= old.movedAt+stalled, r.AtFront && old.allCameAfterEnd():
			old.overtaken = true
		case !j.finished || old.budget.behind:
			waits = true
		}
	}
	if !waits {
		r.Front = column.Dusk
		r.noteHeld(j.newest)
	}
	return !waits
}

// noteTaken tells the earlier versions of a rule over all for which members it publishes in this step.
func (j *Judge) noteTaken(r *rule, verdicts []verdict.Verdict) {
	if !r.follows || r.Over != rules.All {
		return
	}
	for _, old := range j.rules[:slices.Index(j.rules, r)] {
		for k := 0; k < len(verdicts) && old.Name == r.Name; k++ {
			if v := &verdicts[k]; !v.Late() && (k == 0 || v.Predicate != verdicts[k-1].Predicate) {
				hash := hashOfMembers(v.Processes)
				if i, known := slices.BinarySearch(old.taken, hash); !known {
					old.taken = slices.Insert(old.taken, i, hash)
				}
			}
		}
	}
}

// hashOfMembers does not depend on their order. If two sets have the same, a verdict is needlessly late.
func hashOfMembers(processes []string) (hash uint32) {
	for _, name := range processes {
		h := fnv.New32a()
		h.Write([]byte(name))
		// Names that differ in one byte have hashes that differ alike, so those cannot just be added.
		own := h.Sum32() * 0x9e3779b1
		hash += own ^ own>>15
	}
	return hash
}

// resumeIfInherited is for a rule that the sixth release began anew, though only its members had changed.
// A pair's violation that stands at that date has been reported by the version before.
func (j *Judge) resumeIfInherited(r *rule, v *verdict.Verdict) {
	if v.From != r.begins || v.Status != verdict.Violated || v.Folded || v.Late() || r.Over != rules.Pairs || r.Lasts || past.Began(v) >= r.begins {
		return
	}
	if slices.ContainsFunc(j.rules, func(old *rule) bool {
		return old.Name == r.Name && old.next != nil && old.Until == r.begins && old.version.agrees(old.next, r.Name) && mayHave(old.Rule, v.Predicate)
	}) {
		v.Message = verdict.Resumed
	}
}

// renameIfOvertaken makes a verdict of an earlier version late if its members have later ones, or are about to.
// Any other keeps its name, since only a verdict of that name can end the one before it.
func (j *Judge) renameIfOvertaken(r *rule, v *verdict.Verdict) {
	if r.next == nil || r.Over != rules.All {
		return
	}
	proof := v.Rule == r.Name+verdict.Via+verdict.LateProof
	if v.Late() && !proof {
		return
	}
	hash := hashOfMembers(v.Processes)
	_, taken := slices.BinarySearch(r.taken, hash)
	goesBy := func(later *rule) (does bool) {
		if later.Name != r.Name || later.Over != rules.All || !r.overtaken {
			return false
		}
		// Until it has begun, readers know it by the members that it may have.
		does = mayHave(later.Rule, v.Predicate)
		later.kernel.Lines(func(s timeline.Status) {
			if !s.Predicate.Late() {
				does = hashOfMembers(s.Predicate.Processes) == hash
			}
		})
		return does
	}
	switch {
	case !taken && !slices.ContainsFunc(j.rules[slices.Index(j.rules, r)+1:], goesBy):
	case proof:
		v.Predicate = timeline.Named(verdict.ProofApart(r.Name, v.From), v.Processes, v.Epsilon)
	default:
		v.Predicate = timeline.Named(r.Via("earlier-rules"), v.Processes, v.Epsilon)
	}
}
