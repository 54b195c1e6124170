package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/sdk"
)

// reporter is one kind of sender, which reports the field n under the kind's name.
type reporter struct {
	set func(n int)
	// said is what it has told its user. lost and taken are its words for a loss of saved states, and of its name.
	said        func() string
	lost, taken string
}

// senders has a reporter of each kind. They are given only the cluster's first node.
type senders struct {
	*testing.T

	cluster *local.Cluster
	kinds   map[string]reporter
	// proxy, if set, stands before that node.
	proxy     string
	sendInput io.Closer
}

// The caller of send numbers its events, so where the others begin a new incarnation, it stops with the refusal.
var selfNumbering = []string{"go", "python", "poll"}

func (s *senders) start() {
	node := []string{cmp.Or(s.proxy, s.cluster.Addresses()[0])}
	piped := func(cmd *exec.Cmd) (io.WriteCloser, func() string) {
		in, err := cmd.StdinPipe()
		must(s, err)
		return in, launch(s.T, cmd).output
	}
	p, err := sdk.Connect(node, "go")
	must(s, err)
	s.Cleanup(p.Abandon)
	toPython, pythonSaid := piped(python(s.T, node, "testdata/reporter.py", "python"))
	toSend, sendSaid := piped(command(s, nil, "send", "--cluster", node[0], "--timeout=2m", "-"))
	s.sendInput = toSend
	// Like the others, it takes states while a flush waits.
	toGo, goSaid := make(chan int, 10), new(atomic.Value)
	s.Cleanup(func() { close(toGo) })
	go func() {
		for n := range toGo {
			err := errors.Join(p.Set(sdk.Int("n", int64(n))), p.Flush(s.Context()))
			goSaid.Store(fmt.Sprintln(goSaid.Load(), cmp.Or[any](err, fmt.Sprint("flushed ", n))))
		}
	}()
	var polled atomic.Int64
	polled.Store(1)
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"n":%d}`, polled.Load()) }))
	s.Cleanup(member.Close)
	poller := launch(s.T, command(s, nil, "poll", "--cluster", node[0], "--every=200ms", "--state=body", "poll="+member.URL))
	s.kinds = map[string]reporter{
		"go": {
			func(n int) { toGo <- n },
			func() string { return fmt.Sprint(goSaid.Load()) }, sdk.ErrSealed.Error(), sdk.ErrSuperseded.Error(),
		},
		"python": {func(n int) { fmt.Fprintln(toPython, n) }, pythonSaid, "SealedError", "SupersededError"},
		"send":   {func(n int) { fmt.Fprintln(toSend, numbered("send", 1, n, fmt.Sprintf(`"state":{"n":%d}`, n))) }, sendSaid, "line 4", "line 2"},
		"poll":   {func(n int) { polled.Store(int64(n)) }, poller.output, "lacks states", "another process"},
	}
	s.set(1)
}

func numbered(process string, incarnation uint64, seq int, rest string) string {
	return fmt.Sprintf(`{"process":%q,"incarnation":"%d","seq":%d,"time":%d,%s}`, process, incarnation, seq, time.Now().UnixNano(), rest)
}

func (s *senders) set(n int) {
	for _, r := range s.kinds {
		r.set(n)
	}
}

func (s *senders) call(request, body string) answer {
	return call(s.T, s.cluster.Nodes[2], request, body)
}

// post returns the first status that is final.
func (s *senders) post(path, body string) (status int) {
	await.Until(s.T, "an answer to "+body, func() bool {
		status = s.call("POST "+path, body).status
		return status < http.StatusTooManyRequests
	})
	return status
}

// save waits until some kinds, or all, have saved just these states in order. A new incarnation may repeat the one in force.
func (s *senders) save(want string, kinds ...string) {
	for kind := range s.kinds {
		await.Until(s.T, kind+" has saved "+want, func() bool {
			return kinds != nil && !slices.Contains(kinds, kind) || s.saved(kind) == want
		})
	}
}

func (s *senders) saved(kind string) string {
	var got []string
	for _, match := range regexp.MustCompile(`"n":(\d)`).FindAllStringSubmatch(s.call("GET /v1/events?process="+kind, "").body, -1) {
		got = append(got, match[1])
	}
	return strings.Join(slices.Compact(got), " ")
}

func (s *senders) says(kind, text string) {
	await.Until(s.T, kind+" says "+text, func() bool { return strings.Contains(s.kinds[kind].said(), text) })
}

// hold saves a first event under each kind's name.
func (s *senders) hold(incarnation uint64) {
	for _, kind := range append([]string{"send"}, selfNumbering...) {
		if status := s.post("/v1/events", numbered(kind, incarnation, 1, `"state":{}`)); status != http.StatusOK {
			s.Fatal(status)
		}
	}
}

var situations = map[string]func(*senders){
	"the only node that they were given dies": func(s *senders) {
		s.start()
		s.save("1")
		// Each has had an answer, and so heard of the members, once it has sent again.
		s.set(2)
		s.save("1 2")
		s.cluster.Nodes[0].Kill()
		s.set(3)
		s.save("1 2 3")
	},
	"retirement": func(s *senders) {
		s.start()
		s.save("1")
		for kind := range s.kinds {
			s.post("/v1/retire", fmt.Sprintf(`{"process":%q}`, kind))
		}
		s.set(2)
		s.save("1 2", selfNumbering...)
		s.says("send", "line 2")
	},
	"an older holder with the highest number that a node takes": func(s *senders) {
		lo, hi := uint64(1<<63), uint64(math.MaxUint64)
		for lo < hi {
			if mid := hi - (hi-lo)/2; s.post("/v1/events", numbered("probe", mid, 1, `"state":{}`)) == http.StatusOK {
				lo = mid
			} else {
				hi = mid - 1
			}
		}
		s.hold(lo)
		// The cluster dates a holder only roughly.
		time.Sleep(time.Second)
		s.start()
		s.save("1", selfNumbering...)
		s.says("send", "line 1")
	},
	"a newer holder": func(s *senders) {
		s.start()
		s.save("1")
		s.says("python", "flushed 1")
		s.says("go", "flushed 1")
		s.hold(1 << 62)
		s.set(2)
		for kind, r := range s.kinds {
			s.says(kind, r.taken)
		}
		s.save("1")
	},
	"a restore": func(s *senders) {
		s.start()
		s.save("1")
		backup := filepath.Join(s.TempDir(), "backup")
		run(s, command(s, s.cluster, "backup", backup), 0)
		// Only once the third is saved have all had the answer to the second.
		for n, want := range []string{"1 2", "1 2 3"} {
			s.set(n + 2)
			s.save(want)
		}
		for _, n := range s.cluster.Nodes {
			must(s, n.Wipe())
			run(s, command(s, nil, "restore", backup, "--data", n.Dir, "--advertise", n.Address, "--peers", strings.Join(s.cluster.Addresses(), ","), "--replace"), 0)
		}
		must(s, s.cluster.Start(patiently(s)))
		s.set(4)
		for kind, r := range s.kinds {
			s.says(kind, r.lost)
		}
		for _, kind := range selfNumbering {
			await.Until(s.T, kind+" goes on", func() bool { return strings.Contains(s.call("GET /v1/events?process="+kind, "").body, `"n":4`) })
		}
	},
}

func TestAllSendersTreatTheClustersAnswersAlike(t *testing.T) {
	t.Parallel()
	needs(t, "python3")
	for name, play := range situations {
		t.Run(name, func(t *testing.T) { play(&senders{T: t, cluster: start(t, "[[a, b]]")}) })
	}
}
