package node_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func TestListsAreJudgedAcrossShards(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			x := oracle.Generate(seed, oracle.Features{Lists: true, Processes: 6, Actions: 300, Bounds: oracle.Bounds(seed % 4), Restarts: seed%2 == 1}).Run()
			x.Sealed, x.Doubting = true, true
			if len(play(t, x, startAll(plan(t, 1, 3, string(x.Rules()))))) == 0 {
				t.Error("the execution proves nothing")
			}
		})
	}
}
