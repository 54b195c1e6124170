package verify

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// run is one check in progress.
type run struct {
	config Config
	// timed says that the schedule stops when the duration is over.
	timed bool
	// prefix keeps this run's processes apart from those that a cluster already has.
	prefix    string
	workload  *workload
	findings  *findings
	timeline  timeline
	history   *history
	checker   *checker
	network   *network
	load      *load
	retention *retention

	// cluster is nil if the nodes are someone else's.
	cluster     *local.Cluster
	addresses   []string
	nodeClients []*client.Client
	diskPorts   []string
	// members is how many of the nodes have been started.
	members int

	feed      feed
	groupFeed *groupFeed
	followers []*follower
	result    Result
}

// client returns a client of the whole cluster, which starts with the given node.
func (r *run) client(node int) *client.Client {
	node %= len(r.addresses)
	return client.New(slices.Concat(r.addresses[node:], r.addresses[:node]), r.config.Credentials)
}

func (r *run) carryOut(outer context.Context) (_ *Result, err error) {
	c := &r.config
	if r.retention, err = retentionOf(c.NodeArgs); err != nil {
		return nil, err
	}
	if r.history, err = newHistory(filepath.Join(c.Dir, "history.jsonl"), c.HistoryBytes, c.Progress); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.history.close()) }()
	if len(c.Cluster) > 0 {
		r.prefix = fmt.Sprintf("verify-%d-", time.Now().Unix())
	}
	r.workload, r.findings = newWorkload(c, r.prefix), &findings{log: r.history.notef}
	r.network = newNetwork((c.Towers-1)/c.PerConnection + 2)
	defer r.network.close()

	ctx, cancel := context.WithCancel(outer)
	defer cancel()
	defer r.closeCluster()
	if err := r.openCluster(ctx); err != nil {
		return nil, err
	}
	if err := r.startLoad(ctx); err != nil {
		return nil, err
	}
	began := time.Now()
	r.checker = newChecker(r.workload, r.findings, &r.timeline, c.Slack, towers.Now())
	r.checker.upgrades = c.UpgradeTo != ""
	watching := r.watch(ctx)
	r.history.notef("seed %d: %d towers at %g changes a second, and %d HTTP senders, on %d nodes", c.Seed, c.Towers, c.Rate, httpSenders, c.Nodes)
	r.runSchedule(ctx, began)
	r.result.Seconds, r.result.Changes = time.Since(began).Seconds(), r.load.fleet.Stats().Changes
	r.finish(ctx)
	cancel()
	watching.Wait()
	r.load.senders.close()
	_ = r.load.fleet.Close() // What was not saved has been reported already.
	if outer.Err() != nil {
		return nil, outer.Err()
	}
	r.result.Seed, r.result.Promises, r.result.Violations = c.Seed, r.findings.outcomes(), r.checker.tally()
	r.result.Refused = r.load.fleet.Stats().Refused
	return &r.result, nil
}

// watch starts the checker, the subscribers and the readers.
func (r *run) watch(ctx context.Context) *sync.WaitGroup {
	var all sync.WaitGroup
	r.followers = []*follower{r.newFollower(1, r.config.Towers), r.newFollower(r.config.Towers/2, r.config.Towers+1)}
	for i, f := range r.followers {
		all.Go(func() { f.follow(ctx, i+1) })
	}
	all.Go(func() {
		c := r.client(0)
		defer c.Close()
		r.feed.follow(ctx, c, r.workload.checked(), r.findings)
	})
	if r.workload.memberPrefix != "" {
		r.groupFeed = newGroupFeed()
		all.Go(func() {
			c := r.client(0)
			defer c.Close()
			r.groupFeed.follow(ctx, c, r.findings)
		})
	}
	all.Go(func() { every(ctx, roundEvery, r.checkRound) })
	for node := range r.addresses {
		all.Go(func() { r.keepReading(ctx, node) })
	}
	if r.cluster == nil {
		all.Go(func() { r.watchOutages(ctx) })
	}
	all.Go(func() { r.watchMemory(ctx) })
	all.Go(func() { every(ctx, time.Second, func() { r.measureHistory(ctx) }) })
	return &all
}

func (r *run) checkRound() {
	r.checker.mu.Lock()
	defer r.checker.mu.Unlock()
	// Verdicts are taken first, so that the record has all that they can cite.
	arrivals, now := r.feed.take(), towers.Now()
	r.load.drain(r.checker.record, r.history, now)
	r.history.verdicts(arrivals)
	r.checker.round(arrivals, now)
}

func (r *run) runSchedule(ctx context.Context, began time.Time) {
	// Every process has made an event by the time that anything is decided.
	r.settle(ctx, towers.Now()+int64(roundEvery))
	for _, e := range r.config.Schedule {
		if r.tooLateFor(e, time.Since(began)) || r.givenUp() || !ctxtime.Sleep(ctx, time.Duration(e.Rest)) {
			return
		}
		injected := make([]Injected, len(e.Faults))
		var all sync.WaitGroup
		for i, f := range e.Faults {
			all.Go(func() { injected[i] = r.inject(ctx, f) })
		}
		all.Wait()
		r.result.Faults = append(r.result.Faults, injected...)
		if !r.settle(ctx, towers.Now()) {
			return
		}
		r.history.notef("all is decided; the slowest violation took %v", r.checker.takeSlowest().Round(ms))
	}
}

// tooLateFor reports whether the run ends before an episode. However short it is, it first grows or upgrades as asked.
func (r *run) tooLateFor(e Episode, elapsed time.Duration) bool {
	return r.timed && elapsed > r.config.Duration && r.members == r.config.Nodes && !e.upgrades()
}

func (r *run) givenUp() bool { return !r.config.KeepGoing && r.findings.anyBroken() }

func (r *run) inject(ctx context.Context, f Fault) Injected {
	done := Injected{Fault: f, Began: api.Time(towers.Now())}
	r.history.notef("%s begins", f.Kind)
	effect, err := kinds[f.Kind].inject(&injection{r, f, ctx})
	if err != nil {
		done.Unconfirmed = err.Error()
		r.history.notef("%s is NOT CONFIRMED: %v", f.Kind, err)
	} else {
		done.Effect = effect
		r.history.notef("%s ends: %s", f.Kind, effect)
	}
	return done
}

// settle waits until the cluster is whole and has decided all up to a true time,
// and reads streams back. It reports whether the run can go on.
func (r *run) settle(ctx context.Context, through int64) bool {
	began := time.Now()
	whole := r.cluster == nil || r.awaitNodes(ctx)
	if took := time.Since(began); whole && took > roundEvery {
		r.history.notef("every node is ready after %v", took.Round(ms))
	}
	// The checker itself reports a predicate that takes too long.
	waitFor(ctx, recoveryLimit, func() bool { return r.checker.decidedThrough(through) || r.givenUp() })
	if whole && !r.givenUp() {
		r.readStreams(ctx, episodeReads)
	}
	return whole
}

// finish stops the changes, and requires that all of them are saved and judged.
func (r *run) finish(ctx context.Context) {
	stopped := towers.Now()
	if r.givenUp() {
		return
	}
	// The load goes on meanwhile, since only later events close the last intervals.
	r.settle(ctx, stopped+2*int64(r.config.Slack)+r.checker.lastLabel())
	r.load.fleet.Stop()
	r.load.senders.stop()
	// A stopped sender is silent, which the checker must not hold against the monitor.
	r.timeline.begin(unreachable, everyone)
	r.awaitSaved(ctx)
	r.readStreams(ctx, allReads)
	for _, f := range r.followers {
		if !f.catchUp(ctx) && ctx.Err() == nil {
			r.findings.broken(P4, "a subscriber to %v never got verdicts that another one did", f.names)
		}
	}
}

// awaitSaved requires that all events made so far are acknowledged before long.
func (r *run) awaitSaved(ctx context.Context) {
	sent := r.checker.sentBy(ctx, towers.Now())
	if !waitFor(ctx, recoveryLimit, func() bool { return r.checker.unacknowledged(sent) == "" || r.givenUp() }) && ctx.Err() == nil {
		r.findings.broken(P6, "%s has events that were taken, but neither saved nor refused", r.checker.unacknowledged(sent))
	}
}
