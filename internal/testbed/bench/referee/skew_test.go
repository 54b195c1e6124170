package referee

import (
	"testing"
	"time"
)

func TestSkewIsNeedlessOnlyWhereAPairsClocksAgreed(t *testing.T) {
	for ahead, want := range map[time.Duration]time.Duration{4 * time.Millisecond: 100 * time.Microsecond, 6 * time.Millisecond: 0} {
		s := play()
		for i := range s.record.Changes {
			if change := &s.record.Changes[i]; change.Tower == a {
				change.Reading += int64(ahead)
			}
		}
		s.advance(10_000)
		var l line
		l.text = uncertain(50, 150)
		l.parse()
		if s.judge(s.all, &l); s.Score().NeedlessSkew != want {
			t.Errorf("%v ahead: got %v", ahead, s.Score().NeedlessSkew)
		}
	}
}
