// Package poll reports for a system that cannot be changed, by asking its members over HTTP.
//
// An answer was true at some instant of its request, and nothing says which. So a state is
// reported as lasting only between two polls that agree and are close together, from the end of the first
// to the start of the second. All other time is a gap, and the delay of noticing a change never makes a proof.
package poll

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/event"
)

// closeTimeout is how long the last events have to be saved.
const closeTimeout = 5 * time.Second

// Target is one member of the system.
type Target struct{ Process, URL string }

// ParseTargets reads words of the form NAME=URL.
func ParseTargets(words []string) (targets []Target, err error) {
	for i, word := range words {
		name, address, _ := strings.Cut(word, "=")
		parsed, err := url.Parse(address)
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			// The word may hold a password.
			return nil, fmt.Errorf("target %d is not NAME=URL, as in db-1=http://10.0.0.1:8008/status", i+1)
		}
		if err := event.CheckName(name); err != nil {
			return nil, fmt.Errorf("target %d: %w", i+1, err)
		}
		if slices.ContainsFunc(targets, func(t Target) bool { return t.Process == name }) {
			return nil, fmt.Errorf("two targets are named %q", name)
		}
		targets = append(targets, Target{name, address})
	}
	return targets, nil
}

// Config says whom to poll, and how.
type Config struct {
	Targets []Target
	Every   time.Duration
	Probe   Probe
	// Log gets each change of a state, and each new trouble.
	Log *log.Logger
}

// Run polls until ctx ends, and then seals the targets' streams.
func Run(ctx context.Context, cluster *client.Client, config Config) error {
	out := newOutbox(cluster, config.Targets, config.Log)
	cluster.MeasureClock(out.oldest)
	polling, stop := context.WithCancel(ctx)
	var pollers sync.WaitGroup
	for _, target := range config.Targets {
		pollers.Go(func() { config.follow(polling, target, out) })
	}
	err := out.deliver(polling)
	stop()
	pollers.Wait()
	if err != nil {
		return err
	}
	closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	return out.close(closing)
}

func (c *Config) follow(ctx context.Context, target Target, out *outbox) {
	ticker := time.NewTicker(c.Every)
	defer ticker.Stop()
	s, said := newSampler(c.Every, c.Probe.Timeout), ""
	for {
		began := now()
		state, err := c.Probe.ask(ctx, target.URL)
		if ctx.Err() != nil {
			return
		}
		out.add(target.Process, s.take(sample{began, now(), state, outcomeOf(err)})...)
		if news := describe(state, err); news != said {
			said = news
			c.Log.Printf("%s: %s", target.Process, news)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func outcomeOf(err error) outcome {
	switch {
	case err == nil:
		return answered
	case errors.Is(err, errTimedOut):
		return timedOut
	default:
		return failed
	}
}

func describe(state string, err error) string {
	switch {
	case err == nil:
		return state
	case state == "":
		return "unknown: " + err.Error()
	default:
		return state + ": " + err.Error()
	}
}
