package host

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

const (
	// flushSample is how many key frames there are to each one that is timed.
	flushSample = 8
	// watched is how many of a shard's processes have their waits timed.
	watched = 8
	// remembered is how many arrivals or publications are kept to time against.
	remembered = 128
)

// Stages samples where the time goes between an event and its verdict.
type Stages struct {
	*prometheus.HistogramVec
	flush, commit, wait, detect, deliver prometheus.Observer
	// now is the cluster's wall time.
	now       func() int64
	keyFrames atomic.Uint64
}

// NewStages returns a collector that all of a node's shards share.
func NewStages(now func() int64) *Stages {
	vec := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "skewmon_stage_seconds",
		Help: "Delay by stage: flush (event to node), commit (node to saved and applied), wait (for the other processes' events), " +
			"detect (applying one entry), deliver (decided to read by a follower).",
		Buckets: prometheus.ExponentialBucketsRange(50e-6, 10, 28),
	}, []string{"stage"})
	stage := func(name string) prometheus.Observer { return vec.WithLabelValues(name) }
	return &Stages{
		HistogramVec: vec, now: now,
		flush: stage("flush"), commit: stage("commit"), wait: stage("wait"), detect: stage("detect"), deliver: stage("deliver"),
	}
}

// sampleFlush times a key frame's first event, if its clock was measured.
func (s *Stages) sampleFlush(f *event.Frame) {
	m := &f.Measured
	if m.N == 0 || s.keyFrames.Add(1)%flushSample != 0 {
		return
	}
	var d event.Decoder
	if d.Open(f); d.Next() {
		s.flush.Observe(max(0, time.Duration(s.now()-(d.Head.Time-m.Bounds[0].Mid()+m.Wall)).Seconds()))
	}
}

// marks remembers when a rising count reached its latest values.
type marks []mark

type mark struct {
	count uint64
	at    time.Duration
}

func (m *marks) add(count uint64, at time.Duration) {
	if len(*m) == 2*remembered {
		*m = slices.Delete(*m, 0, remembered)
	}
	*m = append(*m, mark{count, at})
}

// reached returns when the count was first reached, if that is remembered.
func (m marks) reached(count uint64) (at time.Duration, ok bool) {
	for i := len(m) - 1; i > 0 && m[i].count >= count; i-- {
		if m[i-1].count < count {
			return m[i].at, true
		}
	}
	return 0, false
}

// sampler times the stages after the commit. Only its publications are used off
// the goroutine that applies entries.
type sampler struct {
	began    time.Duration
	names    [watched]string
	arrivals [watched]marks
	reader   *verdictlog.Reader

	mu           sync.Mutex
	publications marks
}

func (s *sampler) applied(g *Group, o *shard.Outcome) {
	defer s.published(g)
	if len(o.Frames) == 0 {
		return
	}
	g.cfg.Stages.detect.Observe((g.now() - s.began).Seconds())
	for i := range o.Results {
		if r := &o.Results[i]; r.Process < watched && r.Status == admission.Saved {
			if name := o.Frames[i].Process; s.names[r.Process] != name {
				s.names[r.Process], s.reader = name, nil
			}
			s.arrivals[r.Process].add(r.NextSeq-1, s.began)
		}
	}
}

// Kind implements verdictlog.Filter.
func (s *sampler) Kind(status verdict.Status, _ bool, _ verdict.Likelihood) bool {
	return status == verdict.Violated
}

// Predicate implements verdictlog.Filter.
func (s *sampler) Predicate(p *verdict.Predicate) bool {
	return len(p.Processes) == 2 && (slices.Contains(s.names[:], p.Processes[0]) || slices.Contains(s.names[:], p.Processes[1]))
}

// published times each new violation that a watched process began, from when
// the event that began it was applied.
func (s *sampler) published(g *Group) {
	now, log := g.now(), g.Machine.Verdicts()
	_, last := log.Bounds()
	s.mu.Lock()
	fresh := len(s.publications) == 0 || s.publications[len(s.publications)-1].count != last
	if fresh {
		s.publications.add(last, now)
	}
	s.mu.Unlock()
	if s.reader == nil {
		s.reader = log.NewReader(last, s, nil)
	}
	for more := fresh; more; {
		var err error
		more, err = s.reader.Read(func(v *verdict.Verdict) {
			later := &v.Intervals[0]
			if last := &v.Intervals[len(v.Intervals)-1]; last.Start > later.Start {
				later = last
			}
			if i := slices.Index(s.names[:], later.Process); i >= 0 {
				if at, ok := s.arrivals[i].reached(later.Seq); ok {
					g.cfg.Stages.wait.Observe((now - at).Seconds())
				}
			}
		})
		if err != nil {
			s.reader = nil
		}
	}
}

// Delivered notes that a follower is reading the verdict with this ordinal.
func (g *Group) Delivered(ordinal uint64) {
	g.sampler.mu.Lock()
	at, ok := g.sampler.publications.reached(ordinal)
	g.sampler.mu.Unlock()
	if ok {
		g.cfg.Stages.deliver.Observe((g.now() - at).Seconds())
	}
}
