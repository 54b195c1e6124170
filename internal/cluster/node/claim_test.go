package node_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/sdk"
)

func TestOfTwoLiveRunsTheOneThatStartedLaterGetsTheName(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 1, 1, ring(3)))
	start := func(behind time.Duration) *sdk.Process {
		p, err := sdk.Connect(addresses(members), "t0", sdk.WithClock(func() (int64, int64) {
			wall, mono := sdk.SystemClock()
			return wall - int64(behind), mono
		}))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Abandon)
		return p
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	save := func(p *sdk.Process) error { return errors.Join(p.Set(sdk.Int("channel", 1)), p.Flush(ctx)) }
	// Each pause outlasts the error in the cluster's time.
	const pause = 100 * time.Millisecond
	first := start(time.Hour)
	time.Sleep(pause)
	second := start(0)
	if err := save(second); err != nil {
		t.Fatal(err)
	}
	if err := save(first); !errors.Is(err, sdk.ErrSuperseded) {
		t.Errorf("the first run got %v", err)
	}
	time.Sleep(pause)
	if err := save(start(time.Hour)); err != nil {
		t.Errorf("the third run got %v", err)
	}
	await.Until(t, "the second run to give way", func() bool { return errors.Is(second.Status().Err, sdk.ErrSuperseded) })
}

func TestARefusalSaysWhetherTheHolderEndedByItself(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	for name, closes := range map[string]bool{"t0": true, "t1": false} {
		m.send(event(name, 1, 1, fmt.Sprintf(`"incarnation":5,"last":%t`, closes)))
		if err := m.Call(t.Context(), "POST", node.RetirePath, fmt.Appendf(nil, `{"process":%q}`, name), nil); err != nil {
			t.Fatal(err)
		}
		e := refusal(t, m.settle(m.sending(event(name, 1, 1, `"incarnation":1`))))
		if !e.Processes[0].Sealed || e.GivenUp == closes {
			t.Errorf("%s: %+v", name, *e)
		}
	}
}

func TestNumberedRunsAreComparedByTheNumbersThatTheyWereGiven(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	run := func(number uint64) (*sdk.Process, error) {
		p, err := sdk.Connect([]string{m.config.Address}, "t0", sdk.WithIncarnation(number))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Abandon)
		return p, errors.Join(p.Set(sdk.Int("channel", 1)), p.Flush(ctx))
	}
	old, err := run(2)
	for range 2 {
		before := old.Status().Incarnation
		if err = errors.Join(err, m.Call(ctx, "POST", node.RetirePath, []byte(`{"process":"t0"}`), nil)); err != nil {
			t.Fatal(err)
		}
		// Each refusal of a first event as too old takes another number.
		await.Until(t, "a new incarnation", func() bool { s := old.Status(); return s.Incarnation > before && s.Saved > 0 })
		if s := old.Status(); errors.Is(s.Err, sdk.ErrSealed) {
			t.Errorf("its only state was saved, and it says %+v", s)
		}
	}
	m.stop()
	startAll([]*member{m})
	if _, err := run(1); !errors.Is(err, sdk.ErrSuperseded) {
		t.Errorf("run 1 got %v", err)
	}
	if _, err := run(3); err != nil {
		t.Errorf("run 3 got %v", err)
	}
	await.Until(t, "run 2 to give way", func() bool { return errors.Is(old.Status().Err, sdk.ErrSuperseded) })
}
