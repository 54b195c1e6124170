package bench

import (
	"context"
	"net/http"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

const (
	megabyte     = 1 << 20
	sampleEvery  = 500 * time.Millisecond
	scrapeWithin = 2 * time.Second
)

// usage is what a process has used, in seconds and bytes.
type usage struct{ cpu, resident, peak float64 }

// probe reads one process's usage. It fails while the process is down.
type probe func(context.Context) (usage, error)

func processProbe(pid func() int) probe {
	return func(context.Context) (usage, error) {
		process, err := procfs.NewProc(pid())
		if err != nil {
			return usage{}, err
		}
		stat, err := process.Stat()
		if err != nil {
			return usage{}, err
		}
		status, err := process.NewStatus()
		return usage{stat.CPUTime(), float64(status.VmRSS), float64(status.VmHWM)}, err
	}
}

// probes reads the nodes from /proc if they run here, and otherwise from their
// metrics, which only the first host asks for.
func (n *nodes) probes() (probes []probe) {
	for i := range n.addresses {
		switch {
		case n.own != nil:
			probes = append(probes, processProbe(func() int { return n.own.Nodes[i].Process().PID() }))
		case n.plan.Host == 0:
			probes = append(probes, func(ctx context.Context) (usage, error) {
				families, err := n.scrape(ctx, i)
				var u usage
				for _, m := range families["process_cpu_seconds_total"].GetMetric() {
					u.cpu = m.GetCounter().GetValue()
				}
				for _, m := range families["process_resident_memory_bytes"].GetMetric() {
					u.resident, u.peak = m.GetGauge().GetValue(), m.GetGauge().GetValue()
				}
				return u, err
			})
		}
	}
	return probes
}

func (n *nodes) scrape(ctx context.Context, node int) (map[string]*dto.MetricFamily, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeWithin)
	defer cancel()
	c := client.New(n.addresses[node:node+1], n.plan.Credentials)
	defer c.Close()
	body, err := c.Open(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(body)
}

// Meter follows some processes' use of CPU and memory, across their restarts.
type Meter struct {
	probes []probe
	began  time.Time
	cancel context.CancelFunc
	done   sync.WaitGroup

	mu sync.Mutex
	// last is each one's newest reading, and cpu what it has used since the start.
	last []usage
	cpu  []float64
	// peak is the most memory that any has ever held, and recent the most seen
	// since the last lap.
	peak, recent float64
}

// MeterProcesses starts a meter on child processes.
func MeterProcesses(ctx context.Context, processes []*local.Process) *Meter {
	var probes []probe
	for _, p := range processes {
		probes = append(probes, processProbe(p.PID))
	}
	// It looks often, since a process's figures go when it ends.
	return startMeter(ctx, sampleEvery/10, probes)
}

func startMeter(ctx context.Context, every time.Duration, probes []probe) *Meter {
	m := &Meter{probes: probes, last: make([]usage, len(probes)), cpu: make([]float64, len(probes))}
	ctx, m.cancel = context.WithCancel(ctx)
	m.sample(ctx)
	clear(m.cpu)
	m.began = time.Now()
	m.done.Go(func() {
		for ctxtime.Sleep(ctx, every) {
			m.sample(ctx)
		}
	})
	return m
}

func (m *Meter) sample(ctx context.Context) {
	for i, probe := range m.probes {
		u, err := probe(ctx)
		if err != nil {
			continue
		}
		m.mu.Lock()
		if u.cpu < m.last[i].cpu {
			m.last[i].cpu = 0
		}
		m.cpu[i] += u.cpu - m.last[i].cpu
		m.last[i], m.peak, m.recent = u, max(m.peak, u.peak), max(m.recent, u.resident)
		m.mu.Unlock()
	}
}

// lap returns the most megabytes that any process was seen to hold since the last lap.
func (m *Meter) lap() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	most := m.recent
	m.recent = 0
	return round(most/megabyte, 0)
}

// Stop returns the cores that each process kept busy, and the peak in megabytes.
func (m *Meter) Stop(ctx context.Context) (cores []float64, peak float64) {
	m.cancel()
	m.done.Wait()
	m.sample(ctx)
	for _, seconds := range m.cpu {
		cores = append(cores, round(seconds/time.Since(m.began).Seconds(), 2))
	}
	return cores, round(m.peak/megabyte, 0)
}
