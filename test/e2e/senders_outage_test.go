package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// lossyLink is a proxy that can lose answers, or requests too.
type lossyLink struct {
	mu                sync.Mutex
	requests, answers bool
	open              []net.Conn
}

// behindLink gives the senders only a proxy's address.
func (s *senders) behindLink() *lossyLink {
	listener, err := new(net.ListenConfig).Listen(s.Context(), "tcp", "127.0.0.1:0")
	must(s, err)
	l := new(lossyLink)
	s.proxy = listener.Addr().String()
	s.Cleanup(func() { listener.Close(); l.mend() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := new(net.Dialer).DialContext(s.Context(), "tcp", s.cluster.Addresses()[0])
			if err != nil {
				near.Close()
				continue
			}
			l.mu.Lock()
			l.open = append(l.open, near, far)
			l.mu.Unlock()
			go l.carry(far, near, &l.requests)
			go l.carry(near, far, &l.answers)
		}
	}()
	return l
}

func (l *lossyLink) carry(to io.WriteCloser, from io.Reader, loses *bool) {
	defer to.Close()
	buffer := make([]byte, 32<<10)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		l.mu.Lock()
		lost := *loses
		l.mu.Unlock()
		if !lost {
			_, _ = to.Write(buffer[:n])
		}
	}
}

func (l *lossyLink) lose(requests bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests, l.answers = requests, true
}

func (l *lossyLink) mend() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.open {
		c.Close()
	}
	l.requests, l.answers, l.open = false, false, nil
}

// position asks with an event that skips ahead.
func (s *senders) position(kind string) (at api.Position) {
	await.Until(s.T, "the position of "+kind, func() bool {
		var refusal api.Error
		body := s.call("POST /v1/events", numbered(kind, 1, 1<<30, `"state":{}`)).body
		if json.Unmarshal([]byte(body), &refusal) != nil || len(refusal.Processes) == 0 || refusal.Outcome == api.Unknown {
			return false
		}
		at = refusal.Processes[0]
		return true
	})
	return at
}

var outages = map[string]struct {
	cluster local.Config
	// edges, if set, are the topology.
	edges string
	play  func(*senders)
}{
	"409 after a part whose answer was lost": {play: func(s *senders) {
		link := s.behindLink()
		s.start()
		s.save("1")
		s.set(2)
		s.save("1 2")
		link.lose(false)
		s.set(3)
		s.says("poll", "Keeping the states")
		for kind := range s.kinds {
			s.post("/v1/retire", fmt.Sprintf(`{"process":%q}`, kind))
		}
		s.set(4)
		link.mend()
		for _, kind := range selfNumbering {
			// A state that was set before the seal, and not saved, lies in its gap. It may be lost, but not in silence.
			await.Until(s.T, kind+" has saved 4", func() bool { return strings.HasSuffix(s.saved(kind), "4") })
			if saved := s.saved(kind); saved == "1 2 4" {
				s.says(kind, map[string]string{"go": s.kinds["go"].lost, "python": s.kinds["python"].lost, "poll": "too old"}[kind])
			} else if saved != "1 2 3 4" {
				s.Errorf("%s has saved %s", kind, saved)
			}
		}
		s.says("send", "is sealed")
	}},
	"410 for numbers that another sender has used": {local.Config{Args: []string{"--retain=1s"}}, "", func(s *senders) {
		link := s.behindLink()
		s.start()
		for n := range 2 {
			s.set(n + 2)
			s.says("python", fmt.Sprint("flushed ", n+2))
			s.says("go", fmt.Sprint("flushed ", n+2))
		}
		await.Until(s.T, "all have had an answer", func() bool { return s.position("poll").NextSeq > 8 && s.position("send").NextSeq > 3 })
		link.lose(true)
		for kind := range s.kinds {
			resend := ""
			await.Until(s.T, "the next numbers of "+kind+" expire", func() bool {
				at, lines := s.position(kind), make([]string, 3000)
				for i := range lines {
					lines[i] = numbered(kind, at.Incarnation, int(at.NextSeq)+i, fmt.Sprintf(`"state":{"other":%d}`, i))
				}
				if s.post("/v1/events", strings.Join(lines, "\n")) == http.StatusOK {
					resend = cmp.Or(resend, lines[2000])
				}
				// A read would be cut off if they expired during it.
				return resend != "" && s.post("/v1/events", resend) == http.StatusGone
			})
		}
		s.set(4)
		link.mend()
		for _, kind := range selfNumbering {
			s.says(kind, s.kinds[kind].taken)
		}
		must(s, s.sendInput.Close())
		s.says("send", "expired")
	}},
	"one shard is down": {local.Config{Nodes: 6, Args: []string{"--shards=2"}}, twoPairs, func(s *senders) {
		set, err := rules.ParseSaved([]byte(clashRules(twoPairs)))
		must(s, err)
		homes := placement.NewPlan(set, 2)
		healthy := slices.DeleteFunc(append([]string{"send"}, selfNumbering...), func(kind string) bool { return homes.Home(kind) != 0 })
		if len(healthy) != 2 {
			s.Fatal("shard 0 has", healthy)
		}
		s.start()
		s.save("1")
		holders := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(n *local.Node) bool {
			return n == s.cluster.Nodes[2] || !strings.Contains(call(s.T, n, "GET /metrics", "").body, `commit_index{shard="1"}`)
		})[:2]
		for _, n := range holders {
			n.Kill()
		}
		s.set(2)
		s.save("1 2", healthy...)
		for _, n := range holders {
			must(s, n.Start())
		}
		s.save("1 2")
		s.set(3)
		s.save("1 2 3")
	}},
}

const twoPairs = "[[go, send], [python, poll]]"

func TestAllSendersTreatTheAnswersAfterAnOutageAlike(t *testing.T) {
	t.Parallel()
	needs(t, "python3")
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			outage.cluster.Rules = writeFile(t, "rules.yaml", clashRules(cmp.Or(outage.edges, "[[a, b]]")))
			outage.play(&senders{T: t, cluster: localtest.Start(t, outage.cluster)})
		})
	}
}
