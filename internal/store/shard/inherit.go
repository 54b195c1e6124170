package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/memos"
	"github.com/skewmon/skewmon/internal/store/shard/released"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// The fifth release's judge left a state that this one cannot use. So the engine begins anew, and is given each process's
// history from a little before what its predicates had yet to publish. A seam drops what it then repeats. Together they stand
// for that judge at its checkpoint, and the rehearsal goes on from there. All of it follows from the checkpoint alone.

// replayedAtOnce is about how many frames the engine is given in one call, to decode on all its cores.
const replayedAtOnce = 1 << 12

// inherit makes the judge from the fifth release's part of a checkpoint.
func (j *coreJudge) inherit(config core.Config, part []byte) error {
	m := j.m
	old, err := released.Read(part)
	if err != nil {
		return err
	}
	j.senders, j.slews, j.restored = senders.Inherit(old, j.labelAt), old.Slews, restoredTime{cluster: old.Restored, lost: old.Lost}
	// A rule may be dated beyond all events, and a clock that is ahead must not close the present.
	newest, greatest, err := j.newestLabels()
	if err != nil {
		return err
	}
	left := newUnfinished(old, newest, int64(j.newest.Epsilon), min(greatest, j.present()), m.times.Expired())
	left.addLateMembers(j.newest)
	left.whole = j.furthestBack(left)
	config.From, config.Whole = left.from(), left.floor()
	for _, t := range old.Tasks {
		for _, held := range t.Short {
			if t.Wide {
				t.Processes = nil
			}
			config.Stretches = append(config.Stretches, core.Stretch{Rule: t.Rule, Pair: t.Processes, Range: held})
		}
	}
	r := replayer{j: j}
	if r.sets, err = j.beginWith(config, left); err != nil {
		return err
	}
	starts, cutAt := left.starts(r.sets), map[string]int64{}
	j.addQuietRelays(starts, left)
	for id, p := range old.Processes {
		if cutAt[p.Name], err = r.replay(p, uint32(id), starts[p.Name]); err != nil {
			return err
		}
	}
	r.flush()
	return m.inheritSeam(left, j.senders, cutAt)
}

// labelAt dates the event that begins a chunk, if that is kept.
func (j *coreJudge) labelAt(id uint32, pos uint64) (int64, bool) {
	chunk, err := j.m.history.Locate(id, pos).Read()
	if err != nil || chunk.Pos != pos {
		return 0, false
	}
	if chunk.Frames[0].Seq > 1 {
		return memos.LabelBefore(chunk.Memo)
	}
	label, err := column.FirstLabel(&chunk.Frames[0], int64(j.newest.Epsilon))
	return label, err == nil
}

// A newcomer's backlog may be as long as max_silence. So the engine begins up to that much earlier than
// it must, as far as mostRejudged events reach. Those take it about a second.
const mostRejudged = 1 << 21

// furthestBack returns the label from which the engine can afford every process's events.
func (j *coreJudge) furthestBack(u *unfinished) (label int64) {
	label = u.front
	goal := max(min(u.earliest(), u.front-int64(j.newest.MaxSilence)), u.expiredTo)
	if j.m.history.Events() <= mostRejudged {
		return min(goal, label)
	}
	for back := int64(time.Second); label > goal; back *= 2 {
		next, events := max(u.front-back, goal), uint64(0)
		for id, p := range u.Processes {
			if events += p.Events - j.m.history.Snapshot(uint32(id)).Near(next-2*u.reach, memos.LabelBefore); events > mostRejudged {
				return label
			}
		}
		label = next
	}
	return label
}

// addQuietRelays is for a predicate that has waited since before that label, and may need anyone as a relay.
// As many events again take the quietest processes back to there.
func (j *coreJudge) addQuietRelays(starts earliest, u *unfinished) {
	type extra struct {
		name   string
		events uint64
	}
	var extras []extra
	goal := u.earliest() - 2*u.reach
	for id, p := range u.Processes {
		if kept := j.m.history.Snapshot(uint32(id)); goal < starts[p.Name] {
			extras = append(extras, extra{p.Name, kept.Near(starts[p.Name], memos.LabelBefore) - kept.Near(goal, memos.LabelBefore)})
		}
	}
	slices.SortStableFunc(extras, func(a, b extra) int { return cmp.Compare(a.events, b.events) })
	var events uint64
	for _, e := range extras {
		if events += e.events; events <= mostRejudged {
			starts[e.name] = goal
		}
	}
}

// newestLabels returns that of each process's last event, and the greatest.
func (j *coreJudge) newestLabels() (newest map[string]int64, greatest int64, _ error) {
	newest, greatest = map[string]int64{}, column.Dawn
	for _, s := range j.senders.All() {
		chunk, err := j.m.history.Locate(s.Info().ID, s.Info().Events-1).Read()
		if err != nil {
			return nil, 0, err
		}
		memo, err := memos.Current(chunk.Memo, &chunk.Frames[0], int64(j.newest.Epsilon), nil)
		if err != nil {
			return nil, 0, err
		}
		page, err := column.ReadPage(memo, chunk.Frames)
		if err != nil {
			return nil, 0, err
		}
		newest[s.Name], greatest = page.End(), max(greatest, page.End())
	}
	return newest, greatest, nil
}

// beginWith makes the engine, gives it the versions of the rules that it needs, and returns those.
func (j *coreJudge) beginWith(config core.Config, left *unfinished) (sets []*rules.Set, err error) {
	kept := j.m.Rules()
	versions := kept.appliedFrom(config.From)
	if first := versions[0]; first.Version > 1 && first.Since > config.From {
		versions = slices.Insert(versions, 0, Past{Rules: entry.Rules{Version: first.Version - 1}, Since: config.From})
	}
	for i, v := range versions {
		if len(v.Source) == 0 {
			v.Source = left.standIn(kept.Set, event.Range{Lo: v.Since, Hi: versions[i+1].Since}).Marshal()
		}
		set := kept.Set
		if v.Version != kept.Version {
			if set, err = parseRules(v.Rules); err != nil {
				return nil, err
			}
		}
		sets, j.versions[v.Version] = append(sets, set), ruleVersion{slices.Clone(v.Source), set}
		if i > 0 {
			j.limits.set(j.engine.SetRules(v.Version, set, v.Since), set.MaxSilence)
			continue
		}
		j.limits.set(column.Dawn, set.MaxSilence)
		config.Rules, config.Version = set, v.Version
		if j.engine, err = core.New(config); err != nil {
			return nil, err
		}
	}
	return sets, nil
}

// appliedFrom lists the kept versions that apply from a label on, oldest first.
func (r *Rules) appliedFrom(label int64) (versions []Past) {
	var after Past
	for _, p := range slices.Backward(r.all()) {
		replaced := after.Replaces && after.Previous() == p.Version
		if after = p; replaced {
			continue
		}
		if versions = append(versions, p); p.Since <= label {
			break
		}
	}
	slices.Reverse(versions)
	return versions
}

// replayer gives the engine frames that are in the history already.
type replayer struct {
	j      *coreJudge
	sets   []*rules.Set
	offers []core.Offer
}

// replay gives it a process's from a label on. If that leaves out any events, it returns the label of the last of those.
func (r *replayer) replay(p *released.Process, id uint32, from int64) (cutAt int64, _ error) {
	j := r.j
	pos, cutAt := max(j.m.history.Snapshot(id).Near(from, memos.LabelBefore), p.RisesFrom()), int64(math.MinInt64)
	for first := true; pos < p.Events; first = false {
		chunk, err := j.m.history.Locate(id, pos).Read()
		if err != nil {
			return 0, err
		}
		var since int64
		if label, dated := memos.LabelBefore(chunk.Memo); first && dated {
			cutAt = label
		}
		if first && chunk.Pos > 0 {
			// Events may have expired though their time was yet to be published. That is a gap, in which it was a member.
			since = max(from, r.memberSince(p, chunk.Pos))
		}
		if err := r.add(&chunk, since, &p.Doubt); err != nil {
			return 0, err
		}
		pos = chunk.End
		for i, stint := range p.Stints {
			// A return from before that label has shown that it never left.
			if stint.Silent && stint.Stop == pos && (i+1 == len(p.Stints) || stint.Until < p.Stints[i+1].Since) {
				r.flush()
				j.engine.Leave(p.Name, stint.Until)
			}
		}
	}
	for _, contest := range p.Contests {
		r.flush()
		j.engine.Contest(p.Name, contest.Lo, contest.Hi)
	}
	return cutAt, nil
}

// memberSince returns the label from which a process has been in its groups, as of an event. Only a pattern's member leaves them.
func (r *replayer) memberSince(p *released.Process, pos uint64) int64 {
	byPattern := func(rule rules.Rule) bool { return len(rule.Patterns) > 0 && rule.Includes(p.Name) }
	if slices.ContainsFunc(r.sets, func(set *rules.Set) bool { return slices.ContainsFunc(set.Rules, byPattern) }) {
		return p.StintSince(pos)
	}
	return p.First
}

// add has the chunk begin a page. Its memo counts only if the chunk does not follow the one before.
func (r *replayer) add(chunk *history.Chunk, since int64, cast *event.Doubt) error {
	first := &chunk.Frames[0]
	if first.Incarnation != r.j.senders.Find(first.Process).Info().Incarnation {
		cast = nil
	}
	memo, err := memos.Current(chunk.Memo, first, int64(r.j.newest.Epsilon), cast)
	for i := range chunk.Frames {
		r.offers = append(r.offers, core.Offer{Frame: &chunk.Frames[i], Turn: i == 0, Memo: memo, Since: since})
		memo, since = nil, 0
	}
	if len(r.offers) >= replayedAtOnce {
		r.flush()
	}
	return err
}

// flush passes over a frame that the engine refuses, and the rest of its chunk. The next chunk joins after a gap.
func (r *replayer) flush() {
	j := r.j
	j.engine.Take(r.offers)
	for i := range r.offers {
		if o := &r.offers[i]; o.Err == nil {
			j.senders.Find(o.Frame.Process).Newest = o.Watermark
			j.reached = max(j.reached, min(o.Watermark, j.present()))
		}
	}
	r.offers = r.offers[:0]
}
