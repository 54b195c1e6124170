package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/sdk"
)

// dialUntil has one member dial another through a proxy, which passes nothing once ctx has ended.
func dialUntil(ctx context.Context, from, to *member) { dialUnless(ctx, new(atomic.Bool), from, to) }

// lossy drops what is written while it is muted.
type lossy struct {
	io.Writer
	muted *atomic.Bool
}

func (l lossy) Write(p []byte) (int, error) {
	if l.muted.Load() {
		return len(p), nil
	}
	return l.Writer.Write(p)
}

// dialUnless is dialUntil with a link that can also fall silent, which neither end notices at once.
func dialUnless(ctx context.Context, muted *atomic.Bool, from, to *member) {
	dialLater(ctx, muted, from, to)()
}

// dialLater is dialUnless with a proxy that keeps callers waiting until it is opened.
func dialLater(ctx context.Context, muted *atomic.Bool, from, to *member) (open func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		from.t.Fatal(err)
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	if from.config.DialVia == nil {
		from.config.DialVia = map[string]string{}
	}
	from.config.DialVia[to.config.Address] = listener.Addr().String()
	pass := func(to, from net.Conn) {
		defer context.AfterFunc(ctx, func() { to.Close() })()
		_, _ = io.Copy(lossy{to, muted}, from)
		to.Close()
	}
	serve := func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to.config.Address); err == nil {
				go pass(far, near)
				go pass(near, far)
			} else {
				near.Close()
			}
		}
	}
	return func() { go serve() }
}

func TestProcessesOfOneClientAreAllSavedWithALinkBetweenTwoLeadersCut(t *testing.T) {
	t.Parallel()
	members := plan(t, 3, 2, ring(8))
	link, cut := context.WithCancel(t.Context())
	defer cut()
	slices.SortFunc(members, func(a, b *member) int { return strings.Compare(a.config.Address, b.config.Address) })
	x, y := members[0], members[1]
	dialUntil(link, x, y)
	dialUntil(link, y, x)
	startAll(members)
	await.Until(t, "each to lead a shard", func() bool { return x.metric("skewmon_shard_leader") == 1 && y.metric("skewmon_shard_leader") == 1 })
	client, err := sdk.Dial([]string{x.config.Address})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	cut()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for i := range 8 {
		p, err := client.Process(fmt.Sprint("t", i))
		if err == nil {
			err = errors.Join(p.Set(sdk.Int("channel", 1)), p.Flush(ctx))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}
