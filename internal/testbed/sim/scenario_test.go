package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

// play is a scripted run of a healthy, loaded group. a leads, at first.
type play struct {
	*World
	a, b, c *Node
}

// script runs a scenario on several seeds. After it, the group must settle with all that was acknowledged.
func script(t *testing.T, scenario func(p play)) {
	t.Helper()
	t.Parallel()
	for seed := range howMany(5) {
		w := NewWorld(seed, NewLedger, tracer())
		w.workload.(*Ledger).rate = 0.2
		w.startAll()
		w.Await("a new group", time.Second, w.AllReady)
		w.Run(time.Second)
		a := w.Leader()
		scenario(play{w, a, w.Node(a.ID%3 + 1), w.Node((a.ID+1)%3 + 1)})
		if err := w.Settle(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// commits waits until something new is acknowledged by the node.
func (p play) commits(n *Node, limit time.Duration) {
	// Entries already in some log do not show that the group is working.
	var last uint64
	for _, other := range p.Nodes {
		last = max(last, other.Status().Last)
	}
	p.Await("a commit", limit, func() bool {
		_ = n.Propose([]byte("probe"))
		return n.Status().Applied > last
	})
}

// waits checks that for three seconds the nodes acknowledge nothing, and that the first says why.
func (p play) waits(why string, nodes ...*Node) {
	p.Run(5 * ms) // what was already committed may still be applied
	before := p.history.applied
	p.Run(3 * time.Second)
	for _, n := range nodes {
		if s := n.Status(); s.Ready || s.Leader != 0 || s.Applied > before {
			p.Failf("node %d went on: %+v", n.ID, s)
		}
	}
	if s := nodes[0].Status(); !strings.Contains(s.Waiting, why) {
		p.Failf("node %d says %q, not %q", s.ID, s.Waiting, why)
	}
}

// saveWithout leaves n behind, so that only the other two hold the newest entries.
func (p play) saveWithout(n *Node) {
	p.Isolate(n.ID, true)
	p.Run(500 * ms)
	p.commits(p.a, time.Second)
}

func TestAcknowledgedEntriesSurvivePowerLoss(t *testing.T) {
	script(t, func(p play) {
		p.saveWithout(p.c)
		p.b.CutPower()
		p.a.Freeze(true)
		p.Isolate(p.c.ID, false)
		p.b.Start()
		p.waits("waiting to hear", p.b, p.c)
		// With a's copy gone too, only b's sync can have kept them.
		p.a.Wipe()
		p.a.Start()
	})
}

func TestAllLosingPowerResumeByThemselves(t *testing.T) {
	script(t, func(p play) {
		p.blackout(nil)()
		p.commits(p.b, 500*ms)
	})
}

func TestAForgetfulMemberAndALaggingOneDoNotFormAQuorum(t *testing.T) {
	for name, forget := range map[string]func(p play) func(){
		"empty": func(p play) func() { return p.b.Wipe },
		"old": func(p play) func() {
			backup := p.b.Disk.Crash()
			return func() { p.b.Kill(); p.b.Disk = backup }
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				lose := forget(p)
				p.saveWithout(p.c)
				lose()
				p.a.Kill()
				p.Isolate(p.c.ID, false)
				p.b.Start()
				p.waits("skewmon trust-disk", p.b, p.c)
				p.a.Start()
			})
		})
	}
}

func TestAMemberThatHasHeardBacksNoOlderLog(t *testing.T) {
	script(t, func(p play) {
		p.saveWithout(p.c)
		p.b.Wipe()
		p.a.Kill()
		// The only good copy comes back just long enough to be heard.
		p.Isolate(p.c.ID, false)
		p.Cut(p.b.ID, p.c.ID, true)
		p.Cut(p.c.ID, p.a.ID, true)
		p.a.Start()
		p.b.Start()
		p.Run(200 * ms)
		p.a.Kill()
		p.Isolate(p.c.ID, false)
		p.waits("waiting for a leader that holds", p.b, p.c)
		p.a.Start()
	})
}

func TestNothingIsAcknowledgedBeforeASlowSyncEnds(t *testing.T) {
	script(t, func(p play) {
		p.b.pace[replica.LogLane] = 100 * ms
		p.saveWithout(p.c)
		p.b.CutPower()
		p.a.Wipe()
		p.b.pace = healthyPace
		p.Isolate(p.c.ID, false)
		p.startAll()
	})
}

// forgetAndHear wipes n, and lets it hear the witness, who is then cut off, before it hears a.
func (p play) forgetAndHear(n, witness *Node) {
	n.Wipe()
	n.Start()
	p.Run(30 * ms)
	p.Isolate(n.ID, false)
	p.Isolate(witness.ID, true)
	p.a.Freeze(false)
	p.Run(time.Second)
	p.Isolate(witness.ID, false)
}

func TestAForgetfulMemberDoesNotReviveADeposedLeader(t *testing.T) {
	script(t, func(p play) {
		p.Isolate(p.a.ID, true)
		p.a.Freeze(true)
		p.Run(500 * ms)
		leader := p.Leader()
		p.commits(leader, time.Second)
		p.forgetAndHear(p.Node(p.b.ID+p.c.ID-leader.ID), leader)
	})
}

func TestAForgottenVoteIsNotCastAgain(t *testing.T) {
	script(t, func(p play) {
		// With equal logs and no leader, any of the three could win the next term.
		p.workload.(*Ledger).rate = 0
		p.Run(100 * ms)
		term := p.a.Status().Term
		p.Isolate(p.a.ID, true)
		p.Isolate(p.b.ID, true)
		p.Run(time.Second)
		p.Cut(p.b.ID, p.c.ID, false)
		p.Cut(p.c.ID, p.b.ID, false)
		p.Await("a candidate", time.Second, func() bool { return max(p.b.Status().Term, p.c.Status().Term) > term })
		candidate, voter := p.b, p.c
		if p.b.Status().Term == term {
			candidate, voter = p.c, p.b
		}
		p.Cut(voter.ID, candidate.ID, true)
		p.Await("a vote", time.Second, func() bool { s := voter.Status(); return s.Term > term && s.Vote == candidate.ID })
		p.Cut(voter.ID, candidate.ID, false)
		p.forgetAndHear(voter, candidate)
		p.workload.(*Ledger).rate = 0.2
	})
}

func TestTrustDiskGoesOnAndTheAbsenteeKeepsWhatOnlyItHas(t *testing.T) {
	script(t, func(p play) {
		p.saveWithout(p.c)
		p.a.Kill()
		p.b.Wipe()
		p.Isolate(p.c.ID, false)
		p.history.forced, p.b.TrustDisk = true, true
		p.b.Start()
		p.commits(p.b, 3*time.Second)
		p.a.Start()
		p.staysApart(p.a)
		p.commits(p.b, time.Second)
		p.a.Wipe()
		p.a.Start()
		p.Run(2 * time.Second)
		p.workload.(*Ledger).rate = 0
		p.Run(time.Second)
		if a, b := p.a.Machine.(*ledgerMachine), p.b.Machine.(*ledgerMachine); a.sum != b.sum {
			p.Failf("the absentee kept its own history")
		}
		p.workload.(*Ledger).rate = 0.2
	})
}

func TestTwoEmptyDisksNeedAnOperator(t *testing.T) {
	script(t, func(p play) {
		p.a.Wipe()
		p.b.Wipe()
		p.startAll()
		p.waits("most members have lost their data", p.a, p.b, p.c)
		p.a.Kill()
		p.history.forced, p.a.TrustDisk = true, true
		p.a.Start()
	})
}

// Two that are empty would otherwise elect each other, and the third would discard all that is left.
func TestTwoEmptyDisksAreNotTrustedOverASilentThird(t *testing.T) {
	script(t, func(p play) {
		p.a.Wipe()
		p.b.Wipe()
		p.c.Kill()
		p.history.forced, p.a.TrustDisk, p.b.TrustDisk, p.c.TrustDisk = true, true, true, true
		p.a.Start()
		p.b.Start()
		p.waits("waiting to hear from", p.a, p.b)
		p.c.Start()
	})
}

func TestANewGroupWaitsForAllItsFirstMembers(t *testing.T) {
	w := NewWorld(1, NewLedger, tracer())
	w.Node(1).Start()
	w.Node(2).Start()
	play{World: w}.waits("member 3", w.Node(1), w.Node(2))
	w.Node(3).Start()
	if err := w.Settle(); err != nil {
		t.Fatal(err)
	}
}

// oldSegment names a full segment that is not in memory and will be kept a while.
func oldSegment(n *Node) string {
	var segments []string
	for _, name := range n.Disk.Names() {
		if strings.HasSuffix(name, ".log") {
			segments = append(segments, name)
		}
	}
	return segments[len(segments)-4]
}

func TestDamageInTheMiddleOfALogIsRepaired(t *testing.T) {
	for name, victims := range map[string]func(p play) []*Node{
		"leader":      func(p play) []*Node { return []*Node{p.a} },
		"follower":    func(p play) []*Node { return []*Node{p.b} },
		"two at once": func(p play) []*Node { return []*Node{p.a, p.b} },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				p.Run(time.Second)
				p.workload.(*Ledger).rate = 0
				p.Run(100 * ms)
				for _, n := range victims(p) {
					n.Disk.FlipBit(oldSegment(n), 4000)
				}
				// Nothing reads the damaged entry but the scrub.
				for _, n := range victims(p) {
					p.Await("the damage to be found", 2*time.Minute, func() bool { return n.Status().Repairs > 0 })
				}
				p.workload.(*Ledger).rate = 0.2
			})
		})
	}
}

func TestTwoFullDisksRefuseAndRecover(t *testing.T) {
	script(t, func(p play) {
		p.b.Disk.SetCapacity(1)
		p.c.Disk.SetCapacity(1)
		p.Run(time.Second)
		before := p.history.applied
		p.Run(3 * time.Second)
		if err := p.b.Propose([]byte("x")); !errors.Is(err, replica.ErrDisk) {
			p.Failf("a member with a full disk answers %v", err)
		}
		if p.a.Propose([]byte("x")) == nil || p.a.Status().Ready || p.history.applied != before {
			p.Failf("the leader goes on alone: %+v", p.a.Status())
		}
		p.b.Disk.SetCapacity(0)
		p.c.Disk.SetCapacity(0)
	})
}

func TestALeaderWithAFullDiskHandsOver(t *testing.T) {
	script(t, func(p play) {
		p.a.Disk.SetCapacity(1)
		p.Await("a new leader", 2*time.Second, func() bool { return p.Leader() == p.b || p.Leader() == p.c })
		p.commits(p.b, 100*ms)
		p.a.Disk.SetCapacity(0)
	})
}

func TestADiskThatFillsDuringCatchUp(t *testing.T) {
	script(t, func(p play) {
		p.Run(2 * time.Second)
		p.b.Wipe()
		// Room comes a little at a time, so that each kind of write meets the limit.
		for room := int64(8200); room < 200<<10 && p.err == nil; room += 500 {
			p.b.Disk.SetCapacity(room)
			p.b.Start()
			p.Run(20 * ms)
		}
		p.commits(p.a, time.Second)
		p.b.Disk.SetCapacity(0)
	})
}

func TestFailover(t *testing.T) {
	cutOutbound := func(p play, cut bool) { p.Cut(p.a.ID, p.b.ID, cut); p.Cut(p.a.ID, p.c.ID, cut) }
	cutInbound := func(p play, cut bool) { p.Cut(p.b.ID, p.a.ID, cut); p.Cut(p.c.ID, p.a.ID, cut) }
	for name, tc := range map[string]struct {
		within time.Duration // of simulated time
		harm   func(p play)
	}{
		"killed": {20 * ms, func(p play) { p.a.Kill() }},
		"frozen": {150 * ms, func(p play) { p.a.Freeze(true) }},
		"mute":   {150 * ms, func(p play) { cutOutbound(p, true) }},
		"deaf":   {700 * ms, func(p play) { cutInbound(p, true) }},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				tc.harm(p)
				term := p.b.Status().Term
				p.Await("a new leader's first commit", tc.within, func() bool {
					s := p.b.Status()
					return s.Term > term && s.Leader != 0 && s.Applied == s.Last
				})
				p.a.Freeze(false)
				p.Isolate(p.a.ID, false)
				p.a.Start()
			})
		})
	}
}

func TestHarmlessTroubleKeepsTheLeader(t *testing.T) {
	for name, harm := range map[string]func(p play){
		"slow syncs": func(p play) {
			for _, n := range p.Nodes {
				n.pace[replica.LogLane] = 200 * ms
			}
		},
		"slow follower":     func(p play) { p.b.pace[replica.MachineLane] = time.Second },
		"isolated follower": func(p play) { p.Isolate(p.b.ID, true) },
		"deaf follower":     func(p play) { p.Cut(p.a.ID, p.b.ID, true) },
		"frozen follower":   func(p play) { p.b.Freeze(true) },
		"reset connections": func(p play) { p.b.Do(func(c *replica.Core) { c.PeerDown(p.a.ID) }) },
		"wiped follower":    func(p play) { p.b.Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(p play) {
				term := p.a.Status().Term
				harm(p)
				p.Run(3 * time.Second)
				for _, n := range p.Nodes {
					n.pace = healthyPace
				}
				p.Isolate(p.b.ID, false)
				p.b.Freeze(false)
				p.b.Start()
				if p.Run(3 * time.Second); p.a.Status().Term != term {
					p.Failf("there was an election")
				}
			})
		})
	}
}

func TestAnElectionOutlastsVerySlowDisks(t *testing.T) {
	script(t, func(p play) {
		for _, n := range p.Nodes {
			n.pace[replica.LogLane] = 700 * ms
		}
		p.a.Kill()
		p.commits(p.b, 6*time.Second)
		for _, n := range p.Nodes {
			n.pace = healthyPace
		}
		p.a.Start()
	})
}

func TestOverloadIsRefusedAndBounded(t *testing.T) {
	script(t, func(p play) {
		for _, n := range p.Nodes {
			n.pace[replica.MachineLane] = 20 * ms
		}
		refused := 0
		for range 500 {
			if errors.Is(p.b.Propose(make([]byte, 2000)), replica.ErrOverloaded) {
				refused++
			}
			if p.Run(ms); p.a.Status().BacklogBytes > 70<<10 {
				p.Failf("the backlog is past its limit: %+v", p.a.Status())
			}
		}
		if refused == 0 {
			p.Failf("nothing was refused")
		}
		for _, n := range p.Nodes {
			n.pace = healthyPace
		}
	})
}

func TestAMemberFarBehindCopiesACheckpoint(t *testing.T) {
	script(t, func(p play) {
		// Its log keeps up, so only the length of the replay calls for a copy.
		p.b.pace[replica.MachineLane] = time.Second
		p.workload.(*Ledger).rate = 1
		p.Await("a copy", 20*time.Second, func() bool { return p.Stats["copying a checkpoint"] > 0 })
		p.workload.(*Ledger).rate = 0.2
		p.b.pace = healthyPace
	})
}

func TestAWipedMemberReplaysLittleOfAWholeLog(t *testing.T) {
	script(t, func(p play) {
		ledger := p.workload.(*Ledger)
		ledger.keepsAll = true
		p.Run(2 * time.Second)
		ledger.rate = 1
		p.Run(8 * time.Second)
		ledger.rate = 0.2
		p.b.Wipe()
		p.b.pace[replica.MachineLane] = 3 * ms
		p.b.Start()
		p.Await("its return", 20*time.Second, p.AllReady)
		p.b.pace = healthyPace
		if replayed, log := p.b.Machine.(*ledgerMachine).replayed, p.a.Status().LogBytes; int64(replayed) > log/25 {
			p.Failf("it replayed %d of the log's %d bytes", replayed, log)
		}
	})
}

func TestAGroupMovesToOtherNodes(t *testing.T) {
	for name, move := range map[string]func(p play){
		"away from the leader": func(p play) { p.SetMembers([]uint64{p.b.ID, 4, 5}) },
		"away from a dead one": func(p play) { p.c.Kill(); p.SetMembers([]uint64{p.a.ID, p.b.ID, 4}) },
		"down to one":          func(p play) { p.SetMembers([]uint64{4}) },
		"up to five":           func(p play) { p.SetMembers([]uint64{1, 2, 3, 4, 5}) },
	} {
		t.Run(name, func(t *testing.T) { script(t, move) })
	}
}

// Two of four voters have not seen the fourth's removal take effect. With a third
// that has forgotten it, they would outvote the only one that holds what followed.
func TestAForgetfulMemberIsNotMisledByAnOldMembership(t *testing.T) {
	script(t, func(p play) {
		p.SetMembers([]uint64{1, 2, 3, 4})
		p.Await("four voters", 2*time.Second, p.AllReady)
		p.workload.(*Ledger).rate = 0
		p.Run(100 * ms)
		p.Isolate(4, true)
		p.c.pace[replica.LogLane] = 100 * ms
		before := p.a.Status().Last
		p.SetMembers([]uint64{p.a.ID, p.c.ID, 4})
		p.Await("b to save its own removal, which waits for c", time.Second, func() bool { return p.b.Status().Last > before })
		p.Cut(p.a.ID, p.b.ID, true)
		p.c.pace = healthyPace
		p.Await("the removal", 3*time.Second, func() bool { return len(p.a.Status().Voters) == 3 })
		p.commits(p.a, time.Second)

		p.c.Freeze(true)
		p.a.Wipe()
		p.Run(5 * ms)
		p.Isolate(p.a.ID, false)
		p.Isolate(4, false)
		p.a.Start()
		p.waits("waiting to hear", p.a)
		p.workload.(*Ledger).rate = 0.2
		p.c.Freeze(false)
	})
}

func TestAnElectionOutlastsAVerySlowNetwork(t *testing.T) {
	script(t, func(p play) {
		restore := setFor(&p.net.latency, 150*ms, p.net.latency)
		p.a.Kill()
		p.commits(p.b, 10*time.Second)
		restore()
		p.a.Start()
	})
}

func TestAMemberSaysThatItLagsUntilItIsLevel(t *testing.T) {
	script(t, func(p play) {
		level := func() bool { return !p.b.core.Lags() }
		p.Await("a level follower", time.Second, level)
		p.b.pace[replica.MachineLane] = time.Second
		p.Await("a lag", 2*time.Second, p.b.core.Lags)
		if !p.b.Status().Ready || p.c.core.Lags() {
			p.Failf("the lag of one member should change nothing else")
		}
		p.b.pace = healthyPace
		p.Await("the end of the lag", 5*time.Second, level)

		p.b.Freeze(true)
		p.Run(time.Second)
		missed := p.a.Status().Commit
		p.b.core.Woke()
		p.b.Freeze(false)
		if p.Await("a thawed follower", 5*time.Second, level); p.b.Status().Applied < missed {
			p.Failf("it is level at entry %d, but missed up to %d", p.b.Status().Applied, missed)
		}
	})
}

func TestAReturningMemberIsRefilledALittleAtATime(t *testing.T) {
	script(t, func(p play) {
		p.b.Kill()
		p.Run(time.Second)
		p.b.Start()
		for range 20_000 {
			before := p.a.sent
			// Raft's own limit is 16 KiB, and an entry has up to 2.5 KB.
			if p.Run(10 * time.Microsecond); p.a.sent-before > 12<<10 {
				p.Failf("the leader sent %d bytes at once", p.a.sent-before)
			}
		}
	})
}
