package replica

import (
	"fmt"
	"maps"
	"path"
	"slices"
)

// Raft would merge or overwrite two histories that have forked. So after either of two members has started, they
// compare lineages before they exchange any Raft message. Those that have forked exchange none, and count each
// other as empty. One gives up its copy only for a history that holds all its data. Otherwise the operator chooses.

// tracing is the state behind Core.Lineage.
type tracing struct {
	known Lineage
	// checkpoint is the index of the last one that known has been weighed against.
	checkpoint uint64
	// savedTerm is the last in which the commit of a proposal has been saved.
	savedTerm uint64
	askAt     ticks
	// These are behind an excerpt's.
	oldest, newest dating
}

// comparison is how a peer's history stands to this member's.
type comparison struct {
	// boot is the peer's, as of the comparison.
	boot   uint64
	forked bool
	// final says that both were ready, so that Raft keeps them alike until one restarts.
	final bool
}

// ReadLineage returns the lineage and the voters of a member that is not running.
func ReadLineage(cfg Config, beside ...*Lineage) (*Lineage, []uint64, error) {
	c, err := NewCore(cfg, 0)
	if err != nil {
		return nil, nil, err
	}
	return c.LineageBeside(beside...), c.state.members.voters, c.Close()
}

func (c *Core) tracer() tracer { return tracer{c.log, c.cfg.Appraise} }

// Lineage names the committed history, and has no excerpt.
func (c *Core) Lineage() *Lineage {
	t, saved := &c.tracing, c.applier.saved
	if c.repair.mayCut || c.repair.wipe {
		return new(Lineage)
	}
	// A checkpoint counts if the log leads up to it, or has been restarted beyond it.
	first, _ := c.log.Bounds()
	term, logged := c.log.Term(saved.Index)
	if saved.Index > max(t.known.through, t.checkpoint) && (logged && term == saved.term || saved.Index < first-1) {
		t.checkpoint = saved.Index
		if l, err := c.tracer().lineageOf(saved); err == nil {
			l.lastData = max(l.lastData, t.known.lastData)
			t.known = l
		}
	}
	// What cannot be read is left out: the log reports its own damage, and a copied checkpoint fills a hole.
	t.known, _ = c.tracer().extend(t.known, c.state.commit)
	return new(t.known)
}

// traceAtStart allows for a commit index that was saved late. If data follows it in
// the last epoch, that may have been acknowledged, so the epoch must not be given up.
func (c *Core) traceAtStart() {
	l, t := c.Lineage(), c.tracer()
	if l.Empty() || l.through >= c.end.index {
		return
	}
	whole, _ := t.extend(*l, t.endOfTerm(l.epochAt(l.through).term, l.through, c.end.index))
	if whole.lastData > l.through {
		c.tracing.known.lastData = l.head()
	}
}

// noteEpoch saves the commit index as soon as that shows the epoch to be part of the history.
func (c *Core) noteEpoch(term uint64) {
	if term > c.tracing.savedTerm {
		c.tracing.savedTerm, c.writer.next.saveState = term, true
	}
}

func (c *Core) ask(id uint64) { c.send(id, query{c.boot, c.Lineage().lastData}) }

func (c *Core) tickComparisons() {
	if c.now < c.tracing.askAt {
		return
	}
	c.tracing.askAt = c.now + askOften
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		if p := c.peers[id]; (!p.final || !c.sharesHistory(id)) && c.now-p.heardAt < second {
			c.ask(id)
		}
	}
}

// sharesHistory reports whether a peer has shown, since it started, that its history has not forked from this one.
func (c *Core) sharesHistory(id uint64) bool {
	p := c.peers[id]
	return p != nil && p.comparison.boot == p.boot && !p.forked
}

// comparedUpTo reports whether a peer's history had reached an entry when it was last compared. One that has
// not restarted may yet have forked since, by following a member that did.
func (c *Core) comparedUpTo(id uint64, at position) bool {
	r := c.peers[id].report
	return r != nil && !r.end.before(at)
}

// holdsOurData reports whether this copy could be given up for a peer's.
func (c *Core) holdsOurData(id uint64) bool {
	p := c.peers[id]
	return p != nil && p.report != nil && p.conflictBoot != p.boot && p.report.lineage.Find(c.LineageBeside(&p.report.lineage)) == Holds
}

const leftOut = "another copy has run apart from this one, and is left out"

// compare takes in a peer's lineage, and reports whether this member has given up its copy for that one.
func (c *Core) compare(r *report) (gaveWay bool) {
	p, own := c.peers[r.id], c.LineageBeside(&r.lineage)
	forked := own.forked(&r.lineage)
	if chosen := c.chosen; chosen != nil && own.Empty() {
		// It has given up its copy for that history, whose earliest epochs it was not told.
		forked = chosen.forked(&r.lineage) && r.lineage.head() >= chosen.epochs[0].first
	} else {
		c.chosen = nil
	}
	forked = forked || p.conflictBoot == p.boot
	if forked && !p.forked && c.leader != 0 {
		c.cfg.Logger.Warn(leftOut, "member", c.cfg.Name(r.id))
	}
	p.comparison = comparison{p.boot, forked, r.fit && c.ready()}
	if !forked {
		return false
	}
	if c.leader == 0 && !own.Empty() && c.yieldsTo(r, own) && c.holdsOurData(r.id) {
		c.state.members = r.members
		c.abandonHistory("this copy has run apart from " + c.cfg.Name(r.id) + ", and has no data which that one lacks")
		// No data is lost while that log lasts.
		c.state.lost, c.chosen = r.end, &r.lineage
		return true
	}
	r.end, r.lost, r.marks = position{}, unknownEnd, nil
	return false
}

// yieldsTo reports whether a forked peer has the better claim: data that this
// copy lacks, later members, or a running group with most of this one's voters.
func (c *Core) yieldsTo(r *report, own *Lineage) bool {
	if !slices.Contains(c.target, r.id) {
		// The group could not be refilled from one that is no longer wanted in it. That one keeps its copy.
		return false
	}
	members := c.state.members
	shared := slices.DeleteFunc(slices.Clone(members.voters), func(id uint64) bool { return !r.members.votes(id) })
	return own.Find(&r.lineage) != Holds || r.members.index > members.index || r.fit && len(shared) >= members.quorum()
}

// forks lists the peers whose histories have forked from this one.
func (c *Core) forks() (ids []uint64) {
	for id, p := range c.peers {
		if p.forked {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// missedMove reports whether a forked peer has later members. The two could then each find a quorum.
func (c *Core) missedMove() bool {
	return slices.ContainsFunc(c.forks(), func(id uint64) bool { return c.peers[id].report.members.index > c.state.members.index })
}

func (c *Core) whyApart(from []uint64) string {
	return fmt.Sprintf("this copy has saved events apart from %s, and is kept as it is; to give it up for theirs, stop this node, delete %s, and start it; "+
		"to give up theirs, stop the shard's nodes, delete their %s, and start all after `skewmon trust-disk`", c.names(from), c.cfg.Dir, path.Base(c.cfg.Dir))
}
