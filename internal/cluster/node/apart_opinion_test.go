package node_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cluster/node"
)

// passRoster runs the newcomers until a founder has taken their roster.
func passRoster(later []*member, founder *member) {
	for _, m := range later {
		m.start()
	}
	founder.awaitLog("version=5")
	stopAll(later)
}

// A newcomer stops at the first opinion against it. It is then no witness for a later ruling on its roster.
func TestAnOpinionThatStopsANewcomerStopsTheFounderWithItsRosterToo(t *testing.T) {
	t.Parallel()
	first, later := movedSince(t, 2)
	saved, others := saveWithout(first[2], first)
	// With more silent peers than have left, no node runs its replicas, and all keep asking for opinions.
	silent := addresses(plan(t, 3, 1, ring(8)))
	for _, m := range slices.Concat(first, later) {
		m.config.Peers = slices.Concat(m.config.Peers, silent)
	}
	// The third cannot ask its fellows, just as a running node does not.
	first[2].config.DialVia = map[string]string{others[0].config.Address: silent[0], others[1].config.Address: silent[0]}
	first[2].log.text.Reset()
	wantsEnd := first[2].startDoomed()
	passRoster(later, first[2])
	for _, m := range others {
		m.start()
		m.awaitReason("which --peers lists")
	}
	turnsAway(nil, later[:1])
	wantsEnd("older backups")
	stopAll(others)
	first[2].wipe()
	for _, m := range first {
		m.config.Peers, m.config.DialVia = addresses(first), nil
	}
	startAll(first)[1].wantsHoldings(8, saved)
}

func TestAFounderWithTheNewerRosterStopsThoughItWasDownWhenTheNewcomersDid(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "no-witness-left")
	first, later := movedSince(t, 2)
	third := first[2]
	saved, others := saveWithout(third, first)
	third.log.text.Reset()
	third.start()
	third.awaitLog("waiting to hear from")
	// It stores their roster, and they are nearly always gone before it has their copy of the shard.
	passRoster(later, third)
	third.stop()
	turnsAway(others, later)

	third.log.text.Reset()
	listener, err := net.Listen("tcp", third.config.Address)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	done := make(chan error, 1)
	go func(config node.Config) { done <- node.Run(ctx, listener, config) }(third.config)
	await.Until(t, "it to stop or wait", func() bool { return len(done) > 0 || strings.Contains(third.log.String(), "waiting to hear from") })
	cancel()
	err = <-done

	third.wipe()
	third.start()
	first[1].wantsHoldings(8, saved)
	if err == nil {
		bug.Shows("it waits for the newcomers, which have stopped for good")
	}
	if !strings.Contains(err.Error(), "older backups") {
		t.Error(err)
	}
}
