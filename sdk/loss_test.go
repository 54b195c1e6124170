package sdk_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

// cutOff has the nodes refuse the present incarnation of the process a, until heal is called.
func (c *cluster) cutOff(p *sdk.Process) (heal func()) {
	cut := event.Stream{Process: "a", Incarnation: p.Status().Incarnation}
	for _, n := range c.nodes {
		n.refuseWith(func(f *event.Frame) (o wire.Outcome) {
			if f.Stream == cut {
				o.Code = wire.Unavailable
			}
			return o
		})
	}
	eventually(c.t, "a refusal", func() bool { return p.Status().Refusals > 0 })
	return func() {
		for _, n := range c.nodes {
			n.refuse.Store(nil)
		}
	}
}

// sealDuring seals the incarnation of the process a with all that report has reported unsaved.
func (c *cluster) sealDuring(p *sdk.Process, report func()) {
	c.endDuring(p, report, func(h *history) { h.sealed = true })
}

// loseDuring also takes the cluster back to before the events that it has acknowledged, which the unsaved ones continue.
func (c *cluster) loseDuring(p *sdk.Process, report func()) {
	c.endDuring(p, report, func(h *history) { h.sealed, h.next = true, 1 })
}

func (c *cluster) endDuring(p *sdk.Process, report func(), end func(*history)) {
	heal, first := c.cutOff(p), p.Status().Incarnation
	report()
	c.change(func(all map[string]*history) { end(all["a"]) })
	heal()
	eventually(c.t, "a new incarnation", func() bool { return p.Status().Incarnation > first })
}

// watchedContext tells when a call has begun to wait for it.
type watchedContext struct {
	context.Context //nolint:containedctx // It is one.

	asked chan struct{}
}

func (w watchedContext) Done() <-chan struct{} {
	select {
	case w.asked <- struct{}{}:
	default:
	}
	return w.Context.Done()
}

func TestEveryWaitingFlushIsToldOfALoss(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a")
	save(t, p, 0)
	const callers = 4
	answers := make(chan error, callers)
	c.loseDuring(p, func() {
		for n := range int64(callers) {
			must(t, p.Set(sdk.Int("n", 1+n)))
			waiting := watchedContext{t.Context(), make(chan struct{}, 1)}
			go func() { answers <- p.Flush(waiting) }()
			<-waiting.asked
		}
	})
	for range callers {
		if err := <-answers; !errors.Is(err, sdk.ErrSealed) {
			t.Errorf("Flush returned %v", err)
		}
	}
	if err := flush(p); !errors.Is(err, sdk.ErrSealed) {
		t.Errorf("the goroutine that set the states got %v", err)
	}
	must(t, flush(p))
	c.wantStates("a", 0, callers)
}

func TestFlushTellsOfALostRelay(t *testing.T) {
	c := newCluster(t, 1)
	p, peer := c.connect("a"), c.connect("b")
	save(t, p, 1)
	c.loseDuring(p, func() {
		p.Receive(peer.Stamp())
		p.Stamp()
	})
	if err := flush(p); !errors.Is(err, sdk.ErrSealed) {
		t.Errorf("Flush returned %v", err)
	}
}

func TestCloseAfterALossSavesTheRestAndAlwaysTellsOfIt(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a")
	save(t, p, 1)
	c.loseDuring(p, func() { must(t, errors.Join(p.Set(sdk.Int("n", 2)), p.Set(sdk.Int("n", 3)))) })
	must(t, p.Set(sdk.Int("n", 4)))
	for range 2 {
		if err := p.Close(); !errors.Is(err, sdk.ErrSealed) {
			t.Errorf("Close returned %v", err)
		}
	}
	c.wantStates("a", 1, 3, 4)
	if events := c.events("a"); !events[len(events)-1].Last {
		t.Error("the stream is not sealed")
	}
}

func TestAClientsCloseTellsOfAProcessThatStoppedWithAStateUnsaved(t *testing.T) {
	for why, stop := range map[string]func(*cluster){
		"superseded": func(c *cluster) { save(c.t, c.connect("a"), 3) },
		"malformed": func(c *cluster) {
			c.nodes[0].refuseWith(func(*event.Frame) wire.Outcome { return wire.Outcome{Code: wire.Malformed} })
		},
	} {
		t.Run(why, func(t *testing.T) {
			c := newCluster(t, 1)
			client, err := sdk.Dial(c.addrs)
			must(t, err)
			p, err := client.Process("a")
			must(t, err)
			save(t, p, 1)
			heal := c.cutOff(p)
			must(t, p.Set(sdk.Int("n", 2)))
			if stop(c); why == "superseded" {
				heal()
			}
			cause := flush(p)
			for range 2 {
				if err := client.Close(); cause == nil || !errors.Is(err, cause) {
					t.Errorf("Flush returned %v, and Close %v", cause, err)
				}
			}
		})
	}
}

func TestCarriesOnAfterARestoreToAnEarlierRun(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a", sdk.WithIncarnation(5), sdk.WithHeartbeat(time.Hour))
	save(t, p, 1)
	c.change(func(all map[string]*history) {
		all["a"] = &history{incarnation: 4, next: 1000, bodies: map[[2]uint64][]byte{}}
	})
	must(t, p.Set(sdk.Int("n", 2)))
	if err := flush(p); !errors.Is(err, sdk.ErrSealed) {
		t.Fatalf("Flush returned %v", err)
	}
	c.wantStates("a", 2)
}

func TestAGoroutineThatFlushesLateIsToldOfItsLoss(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a")
	save(t, p, 0)
	answer := make(chan error)
	c.loseDuring(p, func() {
		must(t, p.Set(sdk.Int("n", 1)))
		go func() { answer <- p.Set(sdk.Int("n", 2)) }()
		must(t, <-answer)
	})
	go func() { answer <- flush(p) }()
	if err := <-answer; !errors.Is(err, sdk.ErrSealed) {
		t.Fatalf("the other goroutine's Flush returned %v", err)
	}
	if err := flush(p); !errors.Is(err, sdk.ErrSealed) {
		t.Errorf("Flush returned %v, and the states saved are %v", err, c.states("a"))
	}
	must(t, flush(p))
}

func TestOnlyAGoroutineThatLostSomethingIsToldLate(t *testing.T) {
	c := newCluster(t, 1)
	p, peer := c.connect("a"), c.connect("b")
	save(t, p, 0)
	relayed, told, answer := make(chan struct{}), make(chan struct{}), make(chan error)
	c.loseDuring(p, func() {
		go func() {
			p.Receive(peer.Stamp())
			p.Stamp()
			close(relayed)
			<-told
			answer <- flush(p)
		}()
		<-relayed
	})
	if err := flush(p); !errors.Is(err, sdk.ErrSealed) {
		t.Errorf("the first Flush returned %v", err)
	}
	go func() { answer <- flush(p) }()
	must(t, <-answer)
	close(told)
	if err := <-answer; !errors.Is(err, sdk.ErrSealed) {
		t.Errorf("the relay's Flush returned %v", err)
	}
}

func TestBeginsAgainIfItsFirstEventsAreTooOldToBeSaved(t *testing.T) {
	c := newCluster(t, 1)
	p, heal := c.connectCutOff(sdk.WithIncarnation(1))
	must(t, errors.Join(p.Set(sdk.Int("n", 1)), p.Set(sdk.Int("n", 2))))
	c.nodes[0].refuseWith(func(f *event.Frame) (o wire.Outcome) {
		if f.Incarnation == 1 {
			o.Code = wire.TooOld
		}
		return o
	})
	heal()
	if err := flush(p); !errors.Is(err, sdk.ErrSealed) {
		t.Fatalf("Flush returned %v", err)
	}
	save(t, p, 3)
	c.wantStates("a", 2, 3)
}
