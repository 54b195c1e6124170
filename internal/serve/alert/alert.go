// Package alert groups verdicts into episodes, and delivers those to Alertmanager
// and to webhooks.
//
// Every node runs it, and only the leader of the control group tells of verdicts. It saves
// each receiver's cursor and open episodes in the replicated store after they are
// delivered, so after a failover a message may be repeated but is not lost.
// Each node tells of its own troubles.
package alert

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// Config is a node's alerting flags.
type Config struct {
	Alertmanagers []string      `name:"alertmanager" env:"SKEWMON_ALERTMANAGER" sep:"none" placeholder:"URL" help:"Send alerts to this Alertmanager."`
	Webhooks      []string      `name:"webhook" env:"SKEWMON_WEBHOOK" sep:"none" placeholder:"URL" help:"Post alerts to this URL. Use the variable if the URL holds a secret."`
	Hold          time.Duration `name:"alert-hold" env:"SKEWMON_ALERT_HOLD" default:"45s" help:"Resolve an alert once it has cleared and had no news for this long."`
	Repeat        time.Duration `name:"alert-repeat" env:"SKEWMON_ALERT_REPEAT" default:"1m" help:"Send open alerts again, with new counts, this often."`
	UncertainFor  time.Duration `name:"alert-uncertain" env:"SKEWMON_ALERT_UNCERTAIN" default:"1m" help:"Alert on a predicate that is uncertain for this long."`
	WaitFor       time.Duration `name:"alert-wait" env:"SKEWMON_ALERT_WAIT" default:"1m" help:"Alert on a process that is waited for this long."`
	TroubleFor    time.Duration `name:"alert-monitor" env:"SKEWMON_ALERT_MONITOR" default:"30s" help:"Alert on a trouble of the monitor itself, such as a lost quorum, that lasts this long. 0 is never."`
	ProvenOnly    bool          `name:"alert-proven-only" env:"SKEWMON_ALERT_PROVEN_ONLY" help:"Do not alert on violations that are only possible."`
	PageURL       string        `name:"alert-page-url" env:"SKEWMON_ALERT_PAGE_URL" placeholder:"URL" help:"Where people reach the live page, for links in alerts. The default is the node that sends."`
}

// Cluster is what alerting needs from a node. The first four methods are those
// of api.Backend.
type Cluster interface {
	Sync(ctx context.Context) error
	Subscribe(after string, filter api.Filter) (api.Subscription, error)
	Status(ctx context.Context, limit int) api.Status
	Rules() (*rules.Set, api.RulesVersion)
	// RulesInForce is Rules, but passes over a version whose time has yet to come.
	RulesInForce() (*rules.Set, api.RulesVersion)
	// SubscribeKept is Subscribe, but passes over the verdicts that have expired, or that a restore has lost.
	SubscribeKept(after string, trail []uint32, filter api.Filter) (api.Subscription, error)
	// Trail adds to a trail what a subscription has read, by which SubscribeKept tells where a restore left off.
	Trail(s api.Subscription, trail []uint32) []uint32
	// Troubles lists what is wrong with the monitor itself, as this node sees it.
	Troubles(ctx context.Context) []Trouble
	// ReadReports and WriteReports keep on this node's own disk what it has told of those.
	ReadReports() ([]byte, error)
	WriteReports(reports []byte) error
	// PageURL is where this node serves the live page.
	PageURL() string
	// LeadsControl reports whether this node leads the control group.
	LeadsControl() bool
	// Get and Put use the control group's replicated store. Put returns nil once
	// the write is applied, and an error if the key's version was not ifVersion.
	Get(key string) (value []byte, version uint64)
	Put(ctx context.Context, key string, value []byte, ifVersion uint64) error
}

// Alerter delivers to each receiver on its own, so that one that is down or slow
// does not hold up the others.
type Alerter struct {
	config    Config
	receivers []*receiver
	log       *slog.Logger
	messages  *prometheus.CounterVec
	// undelivered needs only one scrape to be seen, however seldom those are.
	undelivered *prometheus.GaugeVec
	// succession lets one courier at a time hand states on.
	succession sync.Mutex
}

// The results of an attempt to send.
const delivered, failed = "delivered", "failed"

// New checks the configuration.
func New(config Config, registry prometheus.Registerer, log *slog.Logger) (a *Alerter, err error) {
	a = &Alerter{config: config, log: log, messages: prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "skewmon_alert_messages_total", Help: "Attempts to send alerts, by receiver and result.",
	}, []string{"receiver", "result"}), undelivered: prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "skewmon_alert_failing", Help: "Above 0 while this node has alerts that it cannot get to the receiver.",
	}, []string{"receiver"})}
	if a.receivers, err = a.config.receivers(); err != nil {
		return nil, err
	}
	if len(a.receivers) > 0 && (min(config.Hold, config.UncertainFor, config.WaitFor, config.TroubleFor) < 0 || config.Repeat < time.Second) {
		return nil, errors.New("no alert duration may be negative, and --alert-repeat must be at least 1s")
	}
	if config.PageURL != "" && webHost(config.PageURL) == "" {
		return nil, errors.New("--alert-page-url must be a URL that starts with http:// or https://")
	}
	for _, r := range a.receivers {
		// Prometheus sees no increase in a series that first appears at one.
		a.messages.WithLabelValues(r.name, delivered)
		a.messages.WithLabelValues(r.name, failed)
	}
	return a, errors.Join(registry.Register(a.messages), registry.Register(a.undelivered))
}

// Run returns when the context ends, or at once if there is no receiver.
func (a *Alerter) Run(ctx context.Context, cluster Cluster) {
	var couriers, writer sync.WaitGroup
	kept := readReports(cluster, a.receivers)
	writer.Go(func() { kept.write(cluster, a.log) })
	for _, r := range a.receivers {
		c := &courier{Alerter: a, cluster: cluster, to: r, batch: newBatch(), log: a.log.With("receiver", r.name)}
		couriers.Go(func() { c.run(ctx) })
		if a.config.TroubleFor > 0 {
			own := &reporter{Alerter: a, cluster: cluster, to: r, kept: kept, reports: map[string]*report{}}
			couriers.Go(func() { own.run(ctx) })
		}
	}
	couriers.Wait()
	close(kept.changed)
	writer.Wait()
}

// Failure says why this node's alerts cannot go out, or nothing.
func (a *Alerter) Failure() string {
	var failures []string
	for _, r := range a.receivers {
		if failure := r.failure.Load(); failure != nil {
			failures = append(failures, *failure)
		}
	}
	return strings.Join(failures, "; ")
}

func (a *Alerter) pageURL(cluster Cluster) string { return cmp.Or(a.config.PageURL, cluster.PageURL()) }

// deliver sends one message, and counts the attempt.
func (a *Alerter) deliver(ctx context.Context, to *receiver, episodes []Episode) error {
	err, result := to.send(ctx, episodes), delivered
	if err != nil {
		result = failed
	}
	a.messages.WithLabelValues(to.name, result).Inc()
	return err
}
