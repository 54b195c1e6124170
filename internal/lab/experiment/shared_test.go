package experiment

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/live"
)

func TestTheLabLeavesAClustersRulesAsItFoundThem(t *testing.T) {
	const theirs = `{epsilon: 50ms, topology: [[db-1, tower-7]], rules: [{name: conflict, over: neighbours, when: a.x == b.x}]}`
	const small = "trials: 1\nduration: 200ms\nclocks: {epsilon: 50ms}\ntopology: {kind: ring, towers: 5}"
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, RulesFile), []byte(theirs), 0o600); err != nil {
		t.Fatal(err)
	}
	config := live.Config{Binary: localtest.Binary(t), Cluster: localtest.Start(t, local.Config{Rules: filepath.Join(dir, RulesFile)}).Addresses()}
	config.Warn = func(err error) { t.Error(err) }
	cluster := client.New(config.Cluster, secure.Client{})
	defer cluster.Close()
	inForce := func() string {
		newest, err := cluster.Rules(t.Context())
		if err != nil {
			t.Error(err)
		}
		return newest.Source
	}
	before := inForce()
	play := func(ctx context.Context, text string, meanwhile func()) error {
		e := &Experiment{Scenario: labtest.Scenario(t, text), Seed: 1, Engine: Live, Live: config, Progress: func(int, int) { meanwhile() }}
		_, err := e.Run(ctx, t.TempDir())
		return err
	}
	for _, c := range [][3]string{{"50ms", "5ms", "`clocks: {epsilon: 50ms}`"}, {"50ms", "50ms, drift: 0.001", "max_drift"}, {"towers: 5", "towers: 8", `reads the process "tower-7"`}} {
		if err := play(t.Context(), strings.Replace(small, c[0], c[1], 1), func() {}); err == nil || !strings.Contains(err.Error(), c[2]) || inForce() != before {
			t.Errorf("%s gave %v, and the rules\n%s", c[1], err, inForce())
		}
	}
	// The second row of the sweep adds the set again, just after its removal.
	err := play(t.Context(), strings.Replace(small, "towers: 5", "towers: 5, sweep: [4]", 1), func() {
		if err := play(t.Context(), small, func() {}); err == nil || !strings.Contains(err.Error(), "another lab is running") {
			t.Errorf("a second lab got %v", err)
		}
		if now := inForce(); !strings.Contains(now, "db-1") || !strings.Contains(now, "skewmon-lab") {
			t.Errorf("during the runs the rules are\n%s", now)
		}
	})
	if err != nil || inForce() != before {
		t.Errorf("%v, and the rules are left as\n%s", err, inForce())
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	if err := play(ctx, small, interrupt); !errors.Is(err, context.Canceled) || inForce() != before {
		t.Errorf("an interrupted lab gave %v, and left the rules as\n%s", err, inForce())
	}
}
