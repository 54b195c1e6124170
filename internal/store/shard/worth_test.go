package shard

import (
	"testing"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestOnlyWhatAClientHasAskedForIsData(t *testing.T) {
	var b entry.Builder
	b.Start(entry.ID{Origin: 1, Number: 1})
	b.Tick(entry.Tick{Elapsed: 1})
	if got := Appraise(b.Bytes()); got != replica.Housekeeping {
		t.Errorf("a tick is worth %d", got)
	}
	b.Retire(entry.Retire{Process: "p"})
	if got := Appraise(b.Bytes()); got != replica.Data {
		t.Errorf("a retirement is worth %d", got)
	}
	if got := Appraise([]byte{4, 1, 1}); got != replica.OldData {
		t.Errorf("an entry of the third release is worth %d", got)
	}
}
