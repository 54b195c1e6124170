package node_test

import (
	"io"
	"strings"
	"testing"
)

// Prometheus sees no increase in a series that first appears at one.
func TestTheSeriesOfLostTimeStartsAtZero(t *testing.T) {
	t.Parallel()
	body, err := startAll(plan(t, 1, 1, twoEdges))[0].Open(t.Context(), "GET", "/metrics", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	const want = `skewmon_verdicts_total{certainty="",reason="gap",rule="*",shard="0",status="uncertain"} 0`
	if text, err := io.ReadAll(body); !strings.Contains(string(text), want) {
		t.Errorf("the metrics lack %s: %v", want, err)
	}
}
