package node_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/sdk"
)

func (m *member) firstArrival(process string) int64 {
	m.t.Helper()
	first, _, _ := strings.Cut(m.events(process), "\n")
	var ev struct{ Arrived time.Time }
	if err := json.Unmarshal([]byte(first), &ev); err != nil {
		m.t.Fatal(err)
	}
	return ev.Arrived.UnixNano()
}

func TestEveryEventKeepsItsArrivalByTheClustersTime(t *testing.T) {
	members := plan(t, 3, 1, ring(4))
	m := members[0]
	m.config.Clock = &refclock.Source{Offset: 8 * time.Hour}
	startAll(members)

	began := time.Now()
	m.send(line("plain", 1, 1))
	const dated = `{"process":%q,"seq":1,"time":%d,"arrived":%d}` + "\n"
	nextYear := began.AddDate(1, 0, 0).UnixNano()
	m.send(fmt.Sprintf(dated, "forged", nextYear, nextYear) + fmt.Sprintf(dated, "exported", origin, origin+7))
	p, err := sdk.Connect([]string{m.config.Address}, "unmeasured", sdk.WithoutMeasurement())
	if err != nil {
		t.Fatal(err)
	}
	if err := p.Close(); err != nil {
		t.Fatal(err)
	}

	for _, name := range []string{"plain", "forged", "unmeasured"} {
		if at := time.Unix(0, members[1].firstArrival(name)); at.Before(began.Add(-time.Second)) || time.Until(at) > time.Second {
			t.Errorf("%s was sent at %v, and arrived at %v", name, began, at)
		}
		m.send(m.events(name))
	}
	if at := m.firstArrival("exported"); at != origin+7 {
		t.Errorf("an export's arrival became %d", at)
	}
}

func TestAnArrivalSaysWhetherTheClustersTimeWasSlewing(t *testing.T) {
	t.Parallel()
	members := plan(t, 1, 1, ring(4))
	m, sent := members[0], 0
	slews := func() (plain, unmeasured bool) {
		sent++
		m.send(line(fmt.Sprint("plain-", sent), 1, 1))
		p, err := sdk.Connect([]string{m.config.Address}, fmt.Sprint("sdk-", sent), sdk.WithoutMeasurement())
		if err != nil {
			t.Fatal(err)
		}
		if err := p.Close(); err != nil {
			t.Fatal(err)
		}
		says := func(kind string) bool { return strings.Contains(m.events(fmt.Sprint(kind, sent)), `"slewing":true`) }
		return says("plain-"), says("sdk-")
	}
	m.config.Clock = &refclock.Source{Offset: time.Hour}
	startAll(members)
	for began := time.Now(); time.Since(began) < 300*time.Millisecond; {
		if plain, unmeasured := slews(); plain || unmeasured {
			t.Fatal("a steady time is said to slew")
		}
	}
	m.stop()
	m.config.Clock = nil
	startAll(members)
	await.Until(t, "arrivals in a slew", func() bool {
		plain, unmeasured := slews()
		return plain && unmeasured
	})
}
