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

func TestAStateThatAStampEndedIsNotSavedUnderAnotherNumber(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	first := c.connect("a", sdk.WithIncarnation(1))
	save(t, first, 1)
	must(t, first.Close())
	next, heal := c.connectCutOff(sdk.WithIncarnation(1))
	must(t, next.Set(sdk.Int("n", 2)))
	must(t, next.Set(sdk.Int("n", 3)))
	next.Stamp()
	heal()
	if err := flush(next); !errors.Is(err, sdk.ErrSealed) {
		t.Errorf("Flush returned %v", err)
	}
	c.wantStates("a", 1, 3)
}

func TestAHigherRunNumberKeepsItsNameThroughAPause(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	old, heal := c.connectCutOff(sdk.WithIncarnation(1))
	must(t, old.Set(sdk.Int("n", 1)))
	next := c.connect("a", sdk.WithIncarnation(2), sdk.WithHeartbeat(time.Hour))
	save(t, next, 2)
	heal()
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	if old.Flush(ctx) == nil {
		t.Error("the lower run took the name")
	}
	save(t, next, 3)
	c.wantStates("a", 2, 3)
}

func TestWhatAForgottenRunMayHaveSavedIsNotSavedAgain(t *testing.T) {
	t.Parallel()
	for _, answerLost := range []bool{false, true} {
		c := newCluster(t, 1)
		n := c.nodes[0]
		p, heal := c.connectCutOff(sdk.WithIncarnation(1))
		must(t, errors.Join(p.Set(sdk.Int("n", 1)), p.Set(sdk.Int("n", 2))))
		unknown := answerLost
		n.refuseWith(func(f *event.Frame) (o wire.Outcome) {
			if f.Incarnation == 1 && f.Seq == 1 {
				if o = (wire.Outcome{Code: wire.Sealed, Incarnation: 1, NextSeq: 3, Holder: wire.Holder{Ended: true}}); unknown {
					o, unknown = wire.Outcome{Code: wire.Unavailable}, false
				}
			}
			return o
		})
		heal()
		if err := flush(p); !answerLost {
			must(t, err)
			c.wantStates("a", 1, 2)
		} else if c.wantStates("a", 2); !errors.Is(err, sdk.ErrSealed) {
			t.Errorf("Flush returned %v", err)
		}
	}
}

func TestAnOlderRunLeavesTheNameToALiveOneThatWasJustSealed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	old, heal := c.connectCutOff(sdk.WithIncarnation(1))
	must(t, old.Set(sdk.Int("n", 1)))
	next := c.connect("a", sdk.WithIncarnation(5), quiet)
	save(t, next, 2)
	c.change(func(all map[string]*history) { all["a"].sealed = true })
	heal()
	eventually(t, "the older run to be answered", func() bool { return old.Status().Node != "" })
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_ = old.Flush(ctx) // What counts is whether the newer run can go on.
	err := next.Set(sdk.Int("n", 3))
	if err == nil {
		err = flush(next)
	}
	if errors.Is(err, sdk.ErrSealed) {
		err = flush(next)
	}
	must(t, err)
}

func TestARelayIsNotSilentlySavedUnderAnotherNumber(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	first, peer := c.connect("a", sdk.WithIncarnation(1)), c.connect("b")
	save(t, first, 1)
	must(t, first.Close())
	save(t, peer, 1)
	relay, heal := c.connectCutOff(sdk.WithIncarnation(1))
	relay.Receive(peer.Stamp())
	relay.Stamp()
	must(t, errors.Join(relay.Set(sdk.Int("n", 2)), relay.Set(sdk.Int("n", 3))))
	heal()
	if err := flush(relay); !errors.Is(err, sdk.ErrSealed) {
		t.Errorf("Flush returned %v", err)
	}
	must(t, flush(relay))
	c.wantStates("a", 1, 2, 3)
}
