package sdk

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
)

func TestAProcessIsHeldToItsWindowOnlyOnceItIsFarBehind(t *testing.T) {
	const flush = int64(40 * time.Millisecond)
	unsaved := func(length time.Duration, sent int) *outbox {
		o := &outbox{sent: window{frames: sent}}
		for at := int64(0); at < int64(length); at += flush {
			o.queue = append(o.queue, frame{evidence: refclock.Evidence{First: at}})
		}
		return o
	}
	if !unsaved(800*time.Millisecond, 19).sendable() {
		t.Error("it holds a frame back from a cluster that lags by 0.8 s")
	}
	if unsaved(5*time.Second, 10).sendable() {
		t.Error("after an outage, it runs ahead of the others")
	}
}
