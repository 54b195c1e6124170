package check

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
)

// stand tells the detector what a cluster knew after a frame that was just saved, as that tells its other shards.
func (c *checker) stand(f *frame) {
	if f.Left != 0 {
		c.detector.Adopt(detect.Tidings{Process: f.Process, Incarnation: f.Incarnation, NextSeq: f.Seq + uint64(f.Count), Left: true, Until: f.Left})
	}
	for i := 0; f.Doubt != nil && i < len(f.Doubt.Shown); i++ {
		c.detector.Convict(f.Process, f.Doubt.Shown[i])
	}
	if f.Contested != (event.Range{}) {
		c.contests = append(c.contests, detect.Tidings{Process: f.Process, Contests: []event.Range{f.Contested}})
	}
}

// renewContests covers the partners that stand further down the file.
func (c *checker) renewContests() {
	for _, k := range c.contests {
		c.detector.Adopt(k)
	}
}
