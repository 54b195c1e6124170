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

// checkWentOn requires that each tower that never rests was acknowledged, and that verdicts were read, throughout a span.
func (f *fleet) checkWentOn(s span, followed []*verdict) {
	slowest := int64(0)
	for _, t := range f.towers {
		if !t.returns && t.began < s.from {
			slowest = max(slowest, longestGap(s, convert(t.saves, func(s save) int64 { return s.at })))
		}
	}
	for what, gap := range map[string]int64{"saving": slowest, "verdicts": longestGap(s, convert(followed, func(v *verdict) int64 { return v.seen }))} {
		count("ms for the longest halt of "+what+" in the upgrade", int(gap/1e6))
		if gap > int64(longestHalt) {
			fail("an upgrade halted "+what, time.Duration(gap))
		}
	}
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
