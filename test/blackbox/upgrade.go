//go:build unix

package main

import (
	"bytes"
	"cmp"
	"errors"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

// finalBinary is the program that the nodes run in the end.
func finalBinary() string { return cmp.Or(*to, *binary) }

// upgradeAll kills the earlier release's nodes at once, opens their folders with this one, and adds the rules that it allows.
func (c *cluster) upgradeAll(rules []byte) error {
	log.Println("upgrade all")
	start := now()
	c.close()
	c.upgraded, c.binaries = now(), slices.Repeat([]string{*binary}, len(c.nodes))
	if err := c.start(0, 1, 2); err != nil {
		return err
	}
	c.outages = append(c.outages, span{start, now()})
	c.changing.Lock()
	defer c.changing.Unlock()
	applies, err := putRules(c.addrs[0], rules)
	if err != nil {
		return err
	}
	time.Sleep(time.Until(applies) + time.Duration(epsilon))
	close(c.modern)
	return os.WriteFile(c.path("rules.yaml"), rules, 0o600)
}

// byOldJudge reports whether the earlier release may have made a verdict.
func (f *fleet) byOldJudge(v *verdict) bool { return v.From.UnixNano() < f.upgraded }

// provenByEarlierRelease reports whether a proof may be from before an upgrade, when epsilon still proved live senders. It must still be true.
func (f *fleet) provenByEarlierRelease(v *verdict) bool {
	unbounded := func(name string) bool { return f.byName[name].unbounded() }
	return v.From.UnixNano() < max(f.upgraded, f.rolled) && v.Certainty == "proven" && slices.ContainsFunc(v.Processes, unbounded)
}

// upgradeInTurn replaces one node after another, and waits only for that node, as the manual says.
func (c *cluster) upgradeInTurn(rng *rand.Rand) error {
	start := now()
	for _, i := range rng.Perm(len(c.nodes)) {
		log.Println("upgrade", i)
		c.stop(i, []os.Signal{os.Kill, syscall.SIGTERM}[rng.IntN(2)])
		c.binaries[i] = *to
		if err := errors.Join(c.launch(i), awaitReady(c.addrs[i])); err != nil {
			return err
		}
		time.Sleep(2 * longestHalt)
	}
	c.rolled = span{start, now()}
	return nil
}

// longestHalt is how long saving or verdicts may pause, and still be said to go on. An HTTP tower takes a second to give up on a node.
const longestHalt = 2 * time.Second

// checkHandovers requires that the upgrade changed every shard's judge, or it tested nothing.
func (c *cluster) checkHandovers() error {
	handovers := 0
	for i := range c.nodes {
		text, err := os.ReadFile(c.data(i) + ".log")
		if err != nil {
			return err
		}
		handovers += bytes.Count(text, []byte("has been handed over"))
	}
	count("handovers that nodes logged", handovers)
	if handovers < *shards {
		return errors.New("not every shard was handed over")
	}
	return nil
}

// checkWentOn requires that events were saved, and that verdicts were read, throughout a span.
func (f *fleet) checkWentOn(s span, followed []*verdict) {
	slowest := longestGap(s, convert(followed, func(v *verdict) int64 { return v.seen }))
	if slowest > int64(longestHalt) {
		fail("an upgrade halted verdicts", time.Duration(slowest))
	}
	for _, t := range f.towers {
		for i := t.before(s.from); i < t.before(s.to); i++ {
			waited := t.savedAt(i+1).UnixNano() - t.events[i].truth
			slowest = max(slowest, waited)
			if waited > int64(longestHalt) {
				fail("an upgrade halted saving", t.name, timeText(t.events[i].truth), time.Duration(waited))
				break
			}
		}
	}
	count("ms for the longest halt in the upgrade", int(slowest/1e6))
}

// longestGap returns the longest part of s that has none of the rising times.
func longestGap(s span, times []int64) (longest int64) {
	for _, at := range times {
		if s.has(at) {
			longest, s.from = max(longest, at-s.from), at
		}
	}
	return max(longest, s.length())
}
