package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// recovery decides when a member that has just started may take part.
//
// Its disk may be an old copy, so it may have forgotten votes and acknowledged
// entries. Each of those is also known to another voter: the candidate, or the
// leader. So once every other voter has answered a query made since the start,
// the member knows a term above which it never voted, and a floor that covers
// all it acknowledged. It takes that term, counts itself as having voted in it,
// and backs no log that ends before the floor, its own included.
type recovery struct {
	floor position
	// whole says that the log on disk has reached the floor, and that the disk
	// no longer records a loss. Another member may then be wiped.
	whole bool
	since ticks
	askAt ticks
	// reread says that the log's end has been read since the last write.
	reread          bool
	waiting, logged string
}

const (
	// Even a trusted disk waits this long, to use whatever answers come.
	trustAfter = second
	// A voter that is not Seated is waited for this long, in case that list is out of date.
	excuseAfter = 2 * second
	// Members are asked for reports this often while it matters, and otherwise.
	askOften  = second / 20
	askSeldom = second / 2
)

// query asks a member for a report.
type query struct {
	boot uint64
	// lastData is the asker's. It needs no epoch from before that.
	lastData uint64
}

// report is a member's account of itself.
type report struct {
	boot      uint64 // the asker's
	term      uint64
	end, lost position
	members   membership
	// fit says that it is ready, and keeping up.
	fit bool
	// joined says that it takes part.
	joined  bool
	origin  origin
	marks   marks
	lineage Lineage
	// id is the sender, and is not sent.
	id uint64
}

func (r *report) empty() bool { return r.term == 0 && r.end.index == 0 }

func (c *Core) report(boot uint64) *report {
	return &report{boot, c.state.term, c.end, c.state.lost, c.state.members, c.ready() && c.fitToLead(), c.raft != nil, c.birth.origin, c.marker.marks, Lineage{}, c.cfg.ID}
}

func (q query) deliver(c *Core, from uint64) {
	r := c.report(q.boot)
	r.lineage = c.LineageBeside(&Lineage{lastData: q.lastData}).since(q.lastData)
	c.send(from, r)
	if c.raft == nil && c.peers[from].report == nil || c.unheardBySole(from) {
		c.recovery.askAt = 0
	}
}

func (r *report) deliver(c *Core, from uint64) {
	if r.boot != c.boot {
		return
	}
	r.id, c.peers[from].report, c.peers[from].reportedAt = from, r, c.now
	if c.compare(r) {
		return
	}
	if c.outgrownBy(r.members) && c.holdsOurData(from) {
		c.state.members = r.members
		c.abandonHistory("this member's disk is from its time alone, and older than its group")
		return
	}
	if c.raft != nil {
		// A peer's unsaved entries may have gone in a crash, never to be matched.
		if floor, why := c.safeFloor(); why == "" && floor.before(c.recovery.floor) {
			c.recovery.floor = floor
		}
		return
	}
	if c.sharesHistory(from) && (r.members.index > c.state.members.index || len(c.state.members.voters) == 0 && !r.empty()) {
		c.state.members = r.members
	}
	c.tryToJoin()
}

// leave stops taking part, and starts over as after a restart.
func (c *Core) leave() {
	c.raft, c.leader, c.boot = nil, 0, c.rand.Uint64()|1
	c.peers = map[uint64]*peer{}
	c.recovery = recovery{since: c.now, waiting: "starting"}
	c.election, c.admission = election{}, admission{}
	c.barriers.forget()
	c.fetch = fetch{attempts: c.fetch.attempts}
	c.writer.next = batch{}
	if c.log.Damage() != nil {
		c.beginRepair()
	} else if !c.busy[LogLane] {
		c.readLogEnd()
	}
}

func (c *Core) tickRecovery() {
	behind := !c.recovery.whole
	if c.now >= c.recovery.askAt && (behind || c.leads()) {
		c.recovery.askAt = c.now + askSeldom
		if behind || c.changingMembers() {
			c.recovery.askAt = c.now + askOften
		}
		for _, id := range c.acquaintances() {
			c.ask(id)
		}
	}
	if c.raft == nil {
		c.tryToJoin()
		return
	}
	c.checkWhole()
	if c.leader == 0 && c.now-c.election.leaderAt >= second && len(c.forks()) > 0 {
		c.waitBecause(c.whyApart(c.forks()))
	}
}

func (c *Core) checkWhole() {
	if c.recovery.whole || c.savedEnd().before(c.recovery.floor) {
		return
	}
	if c.state.lost != (position{}) {
		c.state.lost, c.writer.next.saveState = position{}, true
	}
	c.recovery.whole = !c.writer.savingState()
}

// acquaintances lists the other members and, until it joins or while it is the sole voter,
// anyone who has been in touch, since the members on disk may be out of date.
func (c *Core) acquaintances() []uint64 {
	ids := c.state.members.all()
	if c.raft == nil || c.sole() {
		ids = slices.AppendSeq(slices.Concat(ids, c.target, c.newcomers(), c.strangers()), maps.Keys(c.peers))
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool { return id == c.cfg.ID })
}

// testimony returns the voters' reports, this member's among them, and who has not given one.
//
// A disk from before a move may list a voter that has since deleted its replica, and will never
// answer. The move is over, so that one counts for no more than those that now run the group.
func (c *Core) testimony() (reports []*report, silent []uint64) {
	reports, silent = c.reportsOf(c.state.members.voters)
	if len(silent) == 0 || c.cfg.Seated == nil || c.now-c.recovery.since < excuseAfter {
		return reports, silent
	}
	seated := c.cfg.Seated()
	left := func(id uint64) bool { return slices.Contains(silent, id) && !slices.Contains(seated, id) }
	if !slices.ContainsFunc(silent, left) {
		return reports, silent
	}
	witnesses := slices.DeleteFunc(slices.Concat(c.state.members.voters, seated), left)
	slices.Sort(witnesses)
	return c.reportsOf(slices.Compact(witnesses))
}

func (c *Core) reportsOf(ids []uint64) (reports []*report, silent []uint64) {
	for _, id := range ids {
		if id == c.cfg.ID {
			reports = append(reports, c.report(c.boot))
		} else if p := c.peers[id]; p != nil && p.report != nil {
			reports = append(reports, p.report)
		} else {
			silent = append(silent, id)
		}
	}
	return reports, silent
}

// mayBeSilent is how many voters this member can do without hearing. A voter must
// hear all, however many there are: with any one of them it may have made a
// quorum, after a change of members that the rest have not seen.
func (c *Core) mayBeSilent() int {
	if m := c.state.members; !m.votes(c.cfg.ID) {
		return len(m.voters) - m.quorum()
	}
	return 0
}

// safeFloor returns the oldest log that is sure to hold every committed entry,
// by the reports so far. If they are not enough, it also says why.
func (c *Core) safeFloor() (floor position, why string) {
	reports, silent := c.testimony()
	floor = longestLog(reports)
	var lost, blank int
	var lostEnd position
	for _, r := range reports {
		if r.lost == unknownEnd {
			blank++
		} else if r.lost != (position{}) {
			lost, lostEnd = lost+1, later(lostEnd, r.lost)
		}
	}
	switch quorum := c.state.members.quorum(); {
	case len(c.state.members.voters) == 0:
		return floor, c.whyNoVoters()
	case len(silent) > c.mayBeSilent():
		return floor, c.waitingFor(silent)
	case c.isNewGroup(reports):
		return floor, ""
	case c.cfg.Age() == Young && len(silent) == 0 && floor != position{}:
		// Those that skipped the entry which founded it never had anything to lose.
		return floor, ""
	case len(silent) == 0 && floor == position{} && c.cfg.SplitOff:
		return floor, allLost
	case len(silent) == 0 && floor == position{} && c.cfg.Age() == Established:
		return floor, allLost + ", or start it afresh with `skewmon trust-disk`"
	case blank+len(silent) >= quorum:
		return floor, "most members have lost their data, so saved events may be missing from the rest; restore a disk, or accept that with `skewmon trust-disk`"
	case blank+len(silent)+putBack(reports) >= quorum:
		return floor, mostPutBack
	case blank+len(silent)+putBack(reports)+lost >= quorum:
		return later(floor, lostEnd), ""
	}
	return floor, ""
}

const allLost = "every member has lost its data, though this shard has run before; restore a disk"

// whyNoVoters explains the wait of a member that has nothing, and has heard of nobody who has.
func (c *Core) whyNoVoters() string {
	reports, silent := c.reportsOf(c.target)
	switch {
	case len(c.target) == 0 || c.cfg.Age() != Established:
		return notAMember
	case len(silent) > 0:
		return fmt.Sprintf("waiting to hear from %s, because this disk has no copy", c.names(silent))
	case longestLog(reports) == position{}:
		return allLost
	}
	return notAMember
}

// recallVoters takes the voters from outside, if no member has a record of them any more. The member then waits
// as any that has lost its data. An empty one that was split off stays Blank, for a restored parent to found it again.
func (c *Core) recallVoters() {
	if len(c.state.members.voters) > 0 || c.cfg.Age() != Established || !slices.Contains(c.target, c.cfg.ID) {
		return
	}
	reports, silent := c.reportsOf(slices.Concat(c.target, c.strangers()))
	if len(silent) == 0 && !slices.ContainsFunc(reports, func(r *report) bool { return len(r.members.voters) > 0 && !r.empty() }) &&
		(c.end.index > 0 || !c.cfg.SplitOff) {
		c.state.members = membership{index: c.end.index, voters: c.target}
	}
}

// isNewGroup reports whether every first member is empty, and names the same first members.
func (c *Core) isNewGroup(reports []*report) bool {
	voters := c.state.members.voters
	return c.cfg.Age() != Established && len(reports) == len(voters) &&
		!slices.ContainsFunc(reports, func(r *report) bool { return !r.empty() || !slices.Equal(r.members.voters, voters) })
}

func (c *Core) tryToJoin() {
	r := &c.recovery
	if c.busy[LogLane] || c.repair.mayCut || c.repair.wipe || c.applier.keepAside {
		r.waiting = "repairing the log"
		return
	}
	if !r.reread && !c.repair.damaged {
		c.readLogEnd()
		r.reread = true
	} else if damage := c.log.Damage(); damage != nil && c.repair.damaged {
		c.end = c.endBefore(damage) // Some may have been mended since, or more found.
	}
	if c.recallVoters(); c.giveWayIfSupplanted() {
		return
	}
	floor, why := c.safeFloor()
	if forks := c.forks(); len(forks) > 0 && (why != "" || c.missedMove()) {
		// Trust does not choose between two histories.
		c.waitBecause(c.whyApart(forks))
		return
	}
	why = cmp.Or(why, c.awaitsNewcomers(), c.awaitsStrangers())
	reports, silent := c.testimony()
	if why == "" && c.repair.damaged && longestLog(reports).before(floor) {
		why = "the log is damaged, and no other member has all that it held; restore a disk, or give up the rest with `skewmon trust-disk`"
	}
	// Empty disks alone hold nothing to trust, and would outvote a silent member that has it all.
	allEmpty := (len(silent) > 0 || c.cfg.SplitOff) && longestLog(reports) == position{}
	trusted := c.trust.toJoin && c.now-r.since >= trustAfter && len(c.state.members.voters) > 0 && !allEmpty
	// To cut the log is no help if that leaves nobody a checkpoint.
	doomed := why != "" && c.repair.damaged && !c.survivesCut(reports)
	switch {
	case trusted && c.stranded():
		c.trust.overrode = true
		c.regroup(reports, silent)
		return
	case doomed && trusted && c.sole() && !c.cfg.SplitOff:
		c.startAfresh()
		return
	case doomed && len(silent) > 0:
		c.waitBecause("waiting to hear from " + c.names(silent) + ", because the log is damaged before its checkpoint")
		return
	case doomed:
		c.waitBecause(c.whyNoCut())
		return
	case why != "" && !trusted:
		c.waitBecause(why)
		return
	case c.repair.damaged:
		c.cutLog(why != "", longestLog(reports))
		return
	case c.checkpointIsOrphaned(reports):
		c.discardMachine()
		c.applier.keepAside = true
		return
	case why != "":
		c.cfg.Logger.Warn("trusting this disk, as asked; saved events are lost if it is out of date")
		c.state.lost, c.trust.overrode = position{}, true
	case c.isNewGroup(reports):
		c.state.lost = position{}
	}
	if c.trust.toJoin && floor != longestLog(reports) {
		floor, c.trust.overrode = longestLog(reports), true
	}
	c.warnOfOldCopies(reports)
	c.join(floor, reports)
}

// strangers lists those that run a replica, and are no members by this disk.
func (c *Core) strangers() []uint64 {
	if c.cfg.Seated == nil {
		return nil
	}
	known := append(c.state.members.all(), c.cfg.ID)
	return slices.DeleteFunc(slices.Clone(c.cfg.Seated()), func(id uint64) bool { return slices.Contains(known, id) })
}

// awaitsStrangers gives them a moment to answer. One that starts with a later copy
// at the same time would otherwise take part too, and undo what the older group has begun.
func (c *Core) awaitsStrangers() string {
	if _, silent := c.reportsOf(c.strangers()); len(silent) > 0 && !c.trust.toJoin && c.now-c.recovery.since < excuseAfter {
		return c.waitingFor(silent)
	}
	return ""
}

// warnOfOldCopies says if a quorum lacks what was committed here, and knows of no loss. That is
// no reason to wait, since a restore from archives that were taken in turn looks the same.
func (c *Core) warnOfOldCopies(reports []*report) {
	old := 0
	for _, r := range reports {
		if r.lost == (position{}) && r.end.index < c.state.commit {
			old++
		}
	}
	if old >= c.state.members.quorum() {
		c.cfg.Logger.Warn("most replicas have started from older copies than this one; events that only they had saved since are lost")
	}
}

// waitBecause records the reason, and logs it unless the wait is the usual short one.
func (c *Core) waitBecause(why string) {
	r := &c.recovery
	if r.waiting = why; why != r.logged && c.now-r.since >= second {
		r.logged = why
		c.cfg.Logger.Warn(why)
	}
}

func longestLog(reports []*report) (end position) {
	for _, r := range reports {
		end = later(end, r.end)
	}
	return end
}

func (c *Core) join(floor position, reports []*report) {
	for _, r := range reports {
		c.state.raiseTerm(r.term)
	}
	if c.trust.overrode {
		c.state.raiseTerm((c.state.term/overrideLeap + 1) * overrideLeap)
	}
	if c.state.term > 0 && c.state.vote == 0 {
		c.state.vote = c.cfg.ID // which rules out any other vote in this term
	}
	node, err := c.newRaft()
	if err != nil {
		c.recovery.waiting = err.Error()
		return
	}
	c.noteRestore(reports)
	c.raft, c.writer.next.saveState = node, true
	c.recovery.floor, c.trust.toJoin, c.trust.overrode = floor, false, false
	c.election.leaderAt = c.now
}
