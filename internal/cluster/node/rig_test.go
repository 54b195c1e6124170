package node_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// ring is a rules file for the towers t0 to t(n-1), each next to the next.
func ring(n int) string {
	source := "epsilon: 5ms\nrules:\n  - {name: shared, over: neighbours, when: a.channel == b.channel}\ntopology:\n"
	for i := range n {
		source += fmt.Sprintf("  - [t%d, t%d]\n", i, (i+1)%n)
	}
	return source
}

func parseRules(t *testing.T, source string) *rules.Set {
	t.Helper()
	set, err := rules.Parse([]byte(source), "")
	if err != nil {
		t.Fatal(err)
	}
	return set
}

// member is a node that runs inside the test, on a disk in memory.
type member struct {
	*client.Client
	t      *testing.T
	config node.Config
	log    transcript
	stop   func()
	// bridged says that its folder is on the real disk and may need the bridge, and crossed that the node itself runs.
	bridged bool
	crossed atomic.Bool
	// mayBeRefused says that it is no error if the cluster turns its folder away.
	mayBeRefused bool
	// killBridge is stop, with no warning to a bridge that runs.
	killBridge func()
}

type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *transcript) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(b)
}

func (l *transcript) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

// newMember chooses an address, and starts nothing.
func newMember(t *testing.T, config node.Config) *member {
	t.Helper()
	port, err := local.Reserve("")
	if err != nil {
		t.Fatal(err)
	}
	m := &member{Client: client.New([]string{port.Address}, secure.Client{}), t: t, config: config, stop: func() {}}
	m.config.Address, m.config.FS, m.config.Dir = port.Address, vfs.NewMem(1), t.TempDir()
	m.config.Disk, m.config.Log = 32<<20, slog.New(slog.NewTextHandler(&m.log, nil))
	t.Cleanup(func() {
		m.stop()
		m.Close()
		// Its fellows may still run, and would make a member of another test's node at this address.
		time.AfterFunc(time.Minute, port.Release)
		if t.Failed() {
			t.Logf("log of %s:\n%s", port.Address, &m.log)
		}
	})
	return m
}

func (m *member) start() {
	m.t.Helper()
	if m.bridged {
		m.startBridged()
		return
	}
	listener, err := listen(cmp.Or(m.config.DialVia[m.config.Address], m.config.Address))
	if err != nil {
		m.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func(config node.Config) { done <- node.Run(ctx, listener, config) }(m.config)
	m.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; m.isFailure(err) {
			m.t.Error(err)
		}
	})
}

// isFailure reports whether a node should not have ended so.
func (m *member) isFailure(err error) bool {
	return err != nil && (!m.mayBeRefused || !strings.Contains(err.Error(), "older backups"))
}

// listen waits for a port that was closed a moment ago. While another test starts a bridge, the child
// has a copy of every socket between its fork and its exec.
func listen(address string) (net.Listener, error) {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		listener, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return listener, err
		}
	}
}

func (m *member) awaitReady() {
	m.t.Helper()
	await.Until(m.t, m.config.Address+" to be ready", func() bool { return m.crossed.Load() == m.bridged && m.Ready(m.t.Context()) == nil })
}

// awaitReason waits until the node says why it is not ready.
func (m *member) awaitReason(part string) {
	m.t.Helper()
	await.Until(m.t, "the reason "+part, func() bool {
		err := m.Ready(m.t.Context())
		return err != nil && strings.Contains(err.Error(), part)
	})
}

var roleSeed = flag.Uint64("role-seed", 0, "shuffles which members found a cluster and hold each shard")

// plan returns the unstarted members of a new cluster. The order of addresses decides their roles, so it is not left to the ports.
func plan(t *testing.T, nodes, shards int, source string) (members []*member) {
	t.Helper()
	for range nodes {
		members = append(members, newMember(t, node.Config{Rules: parseRules(t, source), Shards: shards}))
	}
	slices.SortFunc(members, func(a, b *member) int { return strings.Compare(a.config.Address, b.config.Address) })
	if *roleSeed != 0 {
		rand.New(rand.NewPCG(*roleSeed, 0)).Shuffle(nodes, reflect.Swapper(members))
	}
	for _, m := range members {
		m.config.Peers = addresses(members)
	}
	return members
}

func addresses(members []*member) (list []string) {
	for _, m := range members {
		list = append(list, m.config.Address)
	}
	return list
}

func startAll(members []*member) []*member {
	for _, m := range members {
		m.start()
	}
	for _, m := range members {
		m.awaitReady()
	}
	return members
}

// settle repeats a request for as long as the answer is a temporary refusal.
func (m *member) settle(request func(context.Context) error) (err error) {
	m.t.Helper()
	// A client resends for as long as its context lasts.
	ctx, cancel := context.WithTimeout(m.t.Context(), 2*time.Minute)
	m.t.Cleanup(cancel)
	final := false
	defer func() {
		if !final {
			m.t.Logf("the last refusal from %s: %v", m.config.Address, err)
		}
	}()
	await.Until(m.t, "a final answer", func() bool {
		err = request(ctx)
		refusal, ok := errors.AsType[*api.Error](err)
		// Nothing listens while a bridge starts or ends, and it marks its answers only once it has found its cluster.
		between := m.bridged && err != nil && (strings.Contains(err.Error(), "no answer") || strings.Contains(err.Error(), "not as a skewmon node"))
		final = !between && (!ok || !refusal.Code.Temporary())
		return final
	})
	return err
}

func (m *member) must(request func(context.Context) error) {
	m.t.Helper()
	if err := m.settle(request); err != nil {
		m.t.Fatal(err)
	}
}

// sending posts events in one request, as a history, so that epsilon can prove their violations.
func (m *member) sending(lines string) func(context.Context) error {
	if !strings.Contains(lines, `"history"`) {
		lines = strings.ReplaceAll("\n"+lines, "\n{", "\n"+`{"history":true,`)[1:]
	}
	return func(ctx context.Context) error {
		_, err := m.Send(ctx, []byte(lines))
		return err
	}
}

func (m *member) send(lines string) {
	m.t.Helper()
	m.must(m.sending(lines))
}

// applyRules returns once every shard of a lone node has the rules.
func (m *member) applyRules(source string) {
	m.t.Helper()
	m.must(func(ctx context.Context) error {
		_, err := m.ApplyRules(ctx, []byte(source), 0, 0)
		return err
	})
	await.Until(m.t, "the rules to spread", func() bool {
		return m.metric("skewmon_shard_rules_version") == m.metric("skewmon_rules_version")*float64(m.config.Shards)
	})
}

func (m *member) events(process string) (lines string) {
	m.t.Helper()
	m.must(func(ctx context.Context) error {
		body, err := m.Events(ctx, process)
		if err != nil {
			return err
		}
		defer body.Close()
		all, err := io.ReadAll(body)
		lines = string(all)
		return err
	})
	return lines
}

// verdicts returns what is decided, and the cursor of each.
func (m *member) verdicts(q client.Query) (all []verdict.Verdict, cursors []string) {
	m.t.Helper()
	m.must(func(ctx context.Context) error {
		all, cursors = nil, nil
		return m.Verdicts(ctx, q, func(line []byte) error {
			v, cursor, err := jsonl.ParseVerdict(line)
			if err == nil {
				all, cursors = append(all, *v), append(cursors, cursor)
			}
			return err
		})
	})
	return all, cursors
}

// origin is a time in 2026, in nanoseconds.
const origin = 1_790_000_000_000_000_000

// line is a tower's event, one second after its last.
func line(process string, seq, channel int) string {
	return fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d}}`+"\n", process, seq, origin+int64(seq)*1e9, channel)
}

// lines are a tower's events from one seq to another, each on a new channel.
func lines(process string, from, to int) (text string) {
	var b strings.Builder
	for seq := from; seq <= to; seq++ {
		b.WriteString(line(process, seq, seq))
	}
	return b.String()
}

// metric sums a metric over its labels.
func (m *member) metric(name string) (sum float64) {
	m.t.Helper()
	body, err := m.Open(m.t.Context(), "GET", "/metrics", nil)
	if err != nil {
		m.t.Fatal(err)
	}
	defer body.Close()
	text, _ := io.ReadAll(body)
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, name) {
			var value float64
			_, _ = fmt.Sscan(line[strings.LastIndexByte(line, ' '):], &value)
			sum += value
		}
	}
	return sum
}
