// Package grant says what a team's token allows, and meters what it sends.
package grant

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	maxPatterns        = 32
	leastRate, topRate = 1000, 1 << 40
)

// Terms are a token's name and limits.
type Terms struct {
	Name string `json:"name"`
	// Processes has the names and patterns that it may send as.
	Processes []string `json:"processes,omitempty"`
	// Set is the set of rules that it may change. With one it may also read.
	Set string `json:"set,omitempty"`
	// Rate is how many bytes it may send or have stored in a second, with the verdicts of its set, or 0 for any number.
	Rate int64 `json:"rate,omitempty"`
}

var tokenName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// CheckName says what is wrong with a name for a token.
func CheckName(name string) error {
	if !tokenName.MatchString(name) {
		return fmt.Errorf("%q cannot name a token: use up to 64 letters, digits, dots, dashes and underscores, starting with a letter or digit", name)
	}
	return nil
}

// Check says what is wrong with them.
func (t *Terms) Check() error {
	switch {
	case CheckName(t.Name) != nil:
		return CheckName(t.Name)
	case len(t.Processes) == 0 && t.Set == "":
		return errors.New("the token would allow nothing: give it processes to send as, a set of rules to change, or both")
	case len(t.Processes) == 0 && t.Rate != 0:
		return errors.New("a rate limits events, and the token has no processes to send as")
	case len(t.Processes) > maxPatterns:
		return fmt.Errorf("a token may have %d names and patterns", maxPatterns)
	case t.Rate != 0 && (t.Rate < leastRate || t.Rate > topRate):
		return errors.New("the rate must be from 1kB to 1TiB a second")
	case t.Set != "" && rules.CheckPartName(t.Set) != nil:
		return rules.CheckPartName(t.Set)
	}
	for _, name := range t.Processes {
		if err := event.CheckName(name); err != nil {
			return err
		}
	}
	_, err := rules.Selector(t.Processes)
	return err
}

// Grant is a token in use on one node. It is safe for concurrent use. Nil limits nothing.
type Grant struct {
	Terms
	covers  func(process string) bool
	revoked atomic.Bool

	mu sync.Mutex
	// paidAt is when all that has been sent is paid for, at the rate.
	paidAt time.Time
	// unshared is what this node has taken, and not yet told the others of.
	unshared int64
	turns    turns
	// blamed is the rule whose verdicts last added to a debt, and blamedUntil when that is paid.
	blamed      string
	blamedUntil time.Time
}

// New takes terms that were checked.
func New(terms Terms) *Grant {
	covers, err := rules.Selector(terms.Processes)
	if err != nil || len(terms.Processes) == 0 {
		covers = func(string) bool { return false }
	}
	return &Grant{Terms: terms, covers: covers}
}

// Revoke ends it for the connections that already have it.
func (g *Grant) Revoke() { g.revoked.Store(true) }

// Revoked reports whether the token has been removed.
func (g *Grant) Revoked() bool { return g != nil && g.revoked.Load() }

// CheckProcess says why it may not send as a process.
func (g *Grant) CheckProcess(process string) error {
	if g == nil || g.covers(process) {
		return nil
	}
	return fmt.Errorf("the token %s may not send as %q, only as %s", g.Name, process, strings.Join(g.Processes, ", "))
}

// burst is for how long an idle token saves up.
const burst = time.Second

// longestDebt keeps one charge from overflowing. It is more than the largest request costs at the least rate.
const longestDebt = 24 * time.Hour

// Take charges for some bytes of a process, unless the token is in debt and it is not that one's turn. It may then owe for them:
// otherwise a request of more than a second's worth could never pass, and clients resend theirs whole. A process with no name has no turns.
func (g *Grant) Take(process string, bytes int64, now func() time.Time) error {
	if g == nil || g.Rate == 0 {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	at := now()
	if !g.turns.admits(process, g.paidAt, at) {
		return fmt.Errorf("the token %s is over its rate of %d bytes a second%s", g.Name, g.Rate, g.cause(at))
	}
	g.charge(bytes, at)
	g.unshared += bytes
	return nil
}

// Owe charges for the rest of something that Take has let through.
func (g *Grant) Owe(bytes int64, now time.Time) {
	if g == nil || g.Rate == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.charge(bytes, now)
	g.unshared += bytes
}

// Share returns what this node has charged since the last call, for the others' Hear.
func (g *Grant) Share() (bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	bytes, g.unshared = g.unshared, 0
	return bytes
}

// Hear charges for what another node had taken at some time.
func (g *Grant) Hear(bytes int64, at time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.Rate != 0 {
		g.charge(bytes, at)
	}
}

func (g *Grant) charge(bytes int64, now time.Time) {
	if full := now.Add(-burst); g.paidAt.Before(full) {
		g.paidAt = full
	}
	g.paidAt = g.paidAt.Add(time.Duration(min(float64(bytes)/float64(g.Rate)*float64(time.Second), float64(longestDebt))))
}
