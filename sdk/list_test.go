package sdk_test

import (
	"math"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/sdk"
)

func TestListsAreSavedAsTheyWereAtSet(t *testing.T) {
	c := newCluster(t, 1)
	p, keys := c.connect("a"), []string{"b", "", "é"}
	must(t, p.Set(sdk.Strings("keys", keys), sdk.Ints("ids", []int64{3, -1}), sdk.Floats("loads", []float64{0.5}), sdk.Ints("none", nil)))
	keys[0] = "changed"
	must(t, flush(p))
	if got, want := string(jsonl.AppendState(nil, c.events("a")[0].State)), `{"ids":[3,-1],"keys":["b","","é"],"loads":[0.5],"none":[]}`; got != want {
		t.Errorf("saved %s, want %s", got, want)
	}
}

func TestABadListEndsTheOldState(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a")
	var want []int64
	for cause, fields := range map[string][]sdk.Field{
		"finite":     {sdk.Floats("x", []float64{1, math.NaN()})},
		"UTF-8":      {sdk.Strings("x", []string{"\xff"})},
		"limit":      {sdk.Ints("x", make([]int64, 200_000))},
		"lists take": {sdk.Ints("x", make([]int64, 70_000)), sdk.Ints("y", make([]int64, 70_000))},
	} {
		save(t, p, 1)
		if err := p.Set(fields...); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Set returned %v, want a mention of %q", err, cause)
		}
		must(t, flush(p))
		want = append(want, 1, -1)
	}
	c.wantStates("a", want...)
}
