package node_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/sdk"
)

// usurp stops m, and runs a lone node of a new cluster at its address.
func usurp(m *member) *member {
	m.stop()
	other := &member{Client: client.New([]string{m.config.Address}, secure.Client{}), t: m.t, config: m.config}
	other.foundAlone()
	startAll([]*member{other})
	m.t.Cleanup(other.stop)
	return other
}

// foundAlone gives a stopped node the disk of a cluster of its own. That is founded out of
// reach of the members, since an empty node that they dial would join them. It is trusted,
// since it would otherwise stop when they do.
func (m *member) foundAlone() {
	m.t.Helper()
	away := newMember(m.t, m.config)
	away.config.DialVia = map[string]string{m.config.Address: away.config.Address}
	away.config.Address, away.config.Peers, away.config.Dir = m.config.Address, []string{m.config.Address}, m.config.Dir
	startAll([]*member{away})
	away.stop()
	m.config.FS, m.config.Peers, m.config.TrustDisk = away.config.FS, away.config.Peers, true
}

func TestTheSDKSendsNothingToAnotherClusterAtItsAddress(t *testing.T) {
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	p, err := sdk.Connect([]string{m.config.Address}, "t0")
	if err != nil {
		t.Fatal(err)
	}
	defer p.Abandon()
	await.Until(t, "the client to meet its cluster", func() bool { return p.Status().Node != "" })
	other := usurp(m)
	if err := p.Set(sdk.Int("channel", 11)); err != nil {
		t.Fatal(err)
	}
	await.Until(t, "the client to meet the other cluster", func() bool {
		return errors.Is(p.Status().Err, sdk.ErrOtherCluster) || p.Status().Saved > 0
	})
	if got := other.events("t0"); got != "" {
		t.Fatalf("the other cluster saved %s", got)
	}
	other.stop()
	startAll([]*member{m})
	if err := p.Flush(t.Context()); err != nil || !strings.Contains(m.events("t0"), `"channel":11`) {
		t.Errorf("its own cluster has %q: %v", m.events("t0"), err)
	}
}

func TestAnHTTPClientPassesOverAnotherClusterAndSaysSoIfThereIsNoMore(t *testing.T) {
	members := startAll(plan(t, 3, 1, ring(3)))
	anywhere := func() *client.Client {
		c := client.New(addresses(members), secure.Client{})
		t.Cleanup(c.Close)
		return c
	}
	sender := anywhere()
	if _, err := sender.Send(t.Context(), []byte(lines("t0", 1, 3)+lines("t1", 1, 3))); err != nil {
		t.Fatal(err)
	}
	_, cursors := members[1].verdicts(client.Query{Status: "violated"})
	other := usurp(members[0])

	if _, err := sender.Send(t.Context(), []byte(lines("t2", 1, 3))); err != nil || other.events("t2") != "" || members[1].events("t2") == "" {
		t.Errorf("the other cluster saved %q, and the right one %q: %v", other.events("t2"), members[1].events("t2"), err)
	}
	// A new reader knows its cluster only by its cursor.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	errGot := errors.New("got a verdict")
	resume := client.Query{After: cursors[0], Follow: true}
	if err := anywhere().Verdicts(ctx, resume, func([]byte) error { return errGot }); !errors.Is(err, errGot) {
		t.Errorf("resuming gave %v", err)
	}

	_, sent := members[0].Send(ctx, []byte(lines("t2", 1, 3)))
	for _, err := range []error{sent, other.Verdicts(ctx, resume, func([]byte) error { return errGot })} {
		if e := refusal(t, err); e.Code != api.CodeWrongCluster || !strings.Contains(e.Message, "replaced on purpose") {
			t.Errorf("with no other address: %v", e)
		}
	}
}
