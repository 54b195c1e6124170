package stretch

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A spare member must spoil no proof, however little wider its bounds are. So one proof of a count starts from only the
// members whose weight surely came first. And before a weight goes, a proof that is nearly long enough takes in all the rest.

// frugal is the widest of that proof.
const frugal = anyWidth - 1

// arrival is the event from which a member has firmly had some weight.
type arrival struct {
	member int
	weight Weight
	at     track.At
}

func latest(e track.At) int64 {
	when, _ := e.Happened()
	return when.Hi
}

// startFrugally starts the proof at a member's next event, unless it holds already and that would be no sooner.
func (t *Tracker) startFrugally(group Group, p *groupProof, own int, e track.At) {
	g, need := &t.group, group.Need()
	var arrivals []arrival
	for i := range g.members {
		last := e
		if i != own {
			last = group.Track(i).At(g.members[i].next - 1)
		}
		if weight := min(p.shares[i].usable, p.firmAfter(group, i, last)); weight > 0 {
			// A heartbeat says nothing of when the weight came.
			for latest(last) > earliest(e) && p.firmAfter(group, i, last.Prev()) >= weight {
				last, t.Work = last.Prev(), t.Work+1
			}
			arrivals = append(arrivals, arrival{i, weight, last})
		}
	}
	t.Work += len(g.members)
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(latest(a.at), latest(b.at)) })
	var total sum
	enough := slices.IndexFunc(arrivals, func(a arrival) bool {
		total = total.with(a.weight, 0)
		return total.reaches(need)
	})
	if enough < 0 || p.sure.reaches(need) && latest(arrivals[enough].at) >= p.since.By {
		return
	}
	for i := range g.members {
		p.rely(i, 0)
	}
	if p.since.Set(arrivals[0].at); arrivals[enough].at.Label() < g.of.From-t.Reach {
		// A doubt or a change began the stretch, and not those events.
		p.since.Add(e)
	}
	for _, a := range arrivals[:enough+1] {
		p.rely(a.member, a.weight)
		p.since.Add(a.at)
	}
}

// seekWithSpares is seekGroupProof with all the weight that has surely come, if the next event takes some away.
func (t *Tracker) seekWithSpares(group Group, p *groupProof, whole event.Range) {
	g := &t.group
	i, label := g.queue[0].member, g.queue[0].label
	if p.widest != frugal || !p.sure.reaches(group.Need()) || min(label, whole.Hi)-t.Length < p.since.By || label-t.Length-t.Drift > p.since.By+t.Reach {
		return
	}
	if e := group.Track(i).At(g.members[i].next); p.firmAfter(group, i, e) < p.shares[i].usable {
		t.takeOver(group, p, e)
		t.seekGroupProof(group, p, whole, label+t.Reach)
	}
}

// runsLow reports whether a few falls from one weight to another would leave too little. Others may have fallen before
// this one, though they are dated later. To look for those at every fall would cost as the square of the group.
func (p *groupProof) runsLow(need, from, to Weight) bool {
	const fewFalls = 8
	rest := p.sure
	for range fewFalls {
		if rest = rest.with(to, from); !rest.reaches(need) {
			return true
		}
	}
	return false
}

// relieve prepares for a member's next event, which takes weight away. Others with wider bounds may have gone before it,
// and a newcomer need not precede those if the proof can do without them until then.
func (t *Tracker) relieve(group Group, p *groupProof, own int, at track.At) {
	t.takeOver(group, p, at)
	for i, m := range p.shares {
		if e := t.threatOf(group, p, i, at); i != own && e.OK() && earliest(e) < earliest(at) && p.sure.with(0, m.sure).reaches(group.Need()) {
			p.rely(i, 0)
		}
	}
}
