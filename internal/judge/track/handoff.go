package track

import (
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// handoff is the doubt that messages have left on a process, for a store that copies it from a later position.
// A memo lacks that, since it rests on other processes' events, which may be saved at any later time.
type handoff struct {
	memo       string
	belied     bool
	unvetted   bool
	disputes   []Dispute
	passedOver passedOver
	// answered holds those that only the sender's measurements can show to be over.
	answered   []Dispute
	accusation accusation
}

// These versions are no memo's. A handoff holds only what a checkpoint of its version does.
const releasedHandoff, handoffVersion = 20, 21

func (b *handoff) visit(c *serial.Codec) {
	c.String(&b.memo)
	c.Bools(&b.belied)
	serial.Slice(c, &b.disputes, func(d *Dispute) { d.Visit(c) })
	b.passedOver.visit(c)
	serial.Slice(c, &b.answered, func(d *Dispute) { d.Visit(c) })
	if c.Since(21) {
		b.accusation.visit(c)
		c.Bools(&b.unvetted)
	}
}

// Handoff returns what a copy that joins at a position needs as Offer.Foreign, given the memo there, if any.
func (t *Track) Handoff(pos uint64, memo []byte) []byte {
	b := handoff{memo: string(memo), unvetted: t.Unvetted(), accusation: t.exportAccusation(pos)}
	_, b.belied = t.beliedFrom()
	epsilon, _ := t.epsilonAt(pos)
	t.Disputes(pos, 0, func(d Dispute) {
		if d.relayed && d.ends >= pos || d.ends == 0 {
			b.disputes = append(b.disputes, d.handedOn(epsilon))
		}
	})
	for i := range t.disputeHistories {
		if f := &t.disputeHistories[i]; f.answeredBefore(pos) && f.measured {
			b.answered = append(b.answered, f.last)
		}
	}
	for _, d := range t.answeredChains {
		if d.ends < pos {
			b.answered = append(b.answered, d)
		}
	}
	for _, u := range t.passedOver {
		if u.first < pos || u.inherited {
			b.passedOver = append(b.passedOver, u)
		}
	}
	for _, u := range t.unheard {
		// The other store will not have the receipt, even if it gets the relay.
		if u.casts(t.store, pos, 0) {
			label := t.At(max(pos, t.floor+1) - 1).Label()
			b.passedOver = append(b.passedOver, unsearched{lead: u.lead, from: label, to: label, untraced: true})
		}
	}
	if !b.belied && !b.unvetted && b.disputes == nil && b.passedOver == nil && b.answered == nil && !b.accusation.open() {
		return memo
	}
	c := serial.Writer(handoffVersion, nil)
	b.visit(c)
	return c.Bytes()
}

// inherit takes in any handoff, which concerns the events from the next on, and returns the memo.
func (t *Track) inherit(foreign []byte) (memo []byte, err error) {
	if len(foreign) == 0 || foreign[0] < releasedHandoff || foreign[0] > handoffVersion {
		return foreign, nil
	}
	var b handoff
	c := serial.Reader(releasedHandoff, handoffVersion, foreign)
	b.visit(c)
	if err := c.Close(); err != nil {
		return nil, fmt.Errorf("handoff: %w", err)
	}
	if _, belied := t.beliedFrom(); b.belied && !belied {
		t.amend(mark{from: t.count, to: toTheEnd, belied: true})
	}
	t.vetting.unvetted = t.Unvetted() || b.unvetted
	t.inheritAccusation(b.accusation)
	for _, u := range b.passedOver {
		// A rule has followed no receipts that its store never had, whatever its date.
		last := t.At(t.count - 1)
		u.first, u.last, u.inherited, u.untraced = t.count, t.count, true, u.untraced || !last.OK() || last.Label() < u.to
		t.passedOver.add(u, t.store.epsilonAt(u.to))
	}
	for _, d := range b.answered {
		if d.inheritAt(t.count); d.relayed {
			d.ends = 0
			t.answeredChains = append(slices.DeleteFunc(t.answeredChains, func(o Dispute) bool { return o.Sent.Process == d.Sent.Process }), d)
		} else if !slices.ContainsFunc(t.disputeHistories, func(f disputeHistory) bool { return f.last.Sent.Process == d.Sent.Process }) {
			t.disputeHistories = append(t.disputeHistories, disputeHistory{oldest: d, newest: d, last: d, measured: true})
		}
	}
	for _, d := range b.disputes {
		// A direct one becomes a history as soon as it is read under an epsilon that it breaks.
		list := &t.latent
		d.inheritAt(t.count)
		if d.ends = 0; d.relayed {
			list = &t.chains
		}
		switch i := slices.IndexFunc(*list, func(o Dispute) bool { return o.Sent.Process == d.Sent.Process && o.ends == 0 }); {
		case i < 0:
			*list = append(*list, d)
		case (*list)[i].lead < d.lead:
			(*list)[i] = d
		}
	}
	t.findMostLead()
	return []byte(b.memo), nil
}

// inheritAt gives the dispute the positions of a store whose copy of the receiver begins at one.
func (d *Dispute) inheritAt(pos uint64) {
	d.received, d.inherited, d.receiver.from, d.sender.from = pos, true, pos, 0
}
