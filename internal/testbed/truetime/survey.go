package truetime

import (
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/standing"
)

// Report is the judge's, with a limit on its lists.
func (s *stage) Report(limit int) standing.Report {
	j := s.judge
	silence := func(process string) (standing.Wait, bool) {
		at := j.Position(process)
		return standing.Wait{Silence: j.now - j.heard[process].at}, !at.Left || at.Watermark <= j.heard[process].time+1
	}
	return j.Survey(core.Query{Report: &core.ReportQuery{Limit: limit, Silence: silence}}).Report
}

// Frontiers are the judge's.
func (s *stage) Frontiers() []standing.Frontier {
	return s.judge.Survey(core.Query{Frontiers: true}).Frontiers
}
