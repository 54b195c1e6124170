package poll

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// The target's state never returns, and each answer is of any instant of its request.
func TestAStateIsReportedOnlyWhileItTrulyHeld(t *testing.T) {
	dice, reported := rand.New(rand.NewPCG(1, 2)), 0
	truth := func(at int64) string { return fmt.Sprint(at / 170) }
	s, at, newest := sampler{reach: time.Hour}, int64(0), report{}
	for range 10_000 {
		began := at + dice.Int64N(50)
		at = began + dice.Int64N(100)
		for _, r := range s.take(sample{reading{wall: began}, reading{wall: at}, truth(began + dice.Int64N(at-began+1)), answered}) {
			if r.at.wall < newest.at.wall || r.held && r.state != newest.state || r.state != "" && r.state != truth(r.at.wall) {
				t.Fatalf("reported %+v after %+v", r, newest)
			}
			if newest = r; r.held {
				reported++
			}
		}
	}
	if reported < 5000 {
		t.Errorf("only %d polls extended a state", reported)
	}
}

func TestPollsThatAgreeAcrossThePollersOwnPauseLeaveAGap(t *testing.T) {
	s := sampler{reach: 10}
	poll := func(at int64) []report {
		return s.take(sample{reading{wall: at}, reading{wall: at + 1}, "{}", answered})
	}
	poll(0)
	poll(5)
	if got := poll(50); !slices.Equal(got, []report{{at: reading{wall: 50}}}) {
		t.Errorf("reported %+v", got)
	}
}

func TestWhatAnAnswerGives(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/follower":
			http.Redirect(w, r, "/", http.StatusTemporaryRedirect)
		case "/dying":
			panic(http.ErrAbortHandler)
		case "/lines":
			fmt.Fprint(w, `{"term": 1}`, "\n", r.URL.RawQuery)
		case "/huge":
			fmt.Fprint(w, strings.Repeat(" ", maxAnswerBytes), "{}")
		default:
			fmt.Fprint(w, `{"id": 18446744073709551615, "leader": 18446744073709551614, "term": 9007199254740993, "load": 1.0, "peers": ["a"]}`)
		}
	}))
	defer server.Close()
	untrusted := httptest.NewTLSServer(server.Config.Handler)
	defer untrusted.Close()
	const down = `{"up":false}`
	for _, c := range []struct{ url, source, state, trouble string }{
		{server.URL, `{"term": body.term, "leads": body.id == body.leader, "load": body.load}`, `{"leads":false,"load":1.0,"term":9007199254740993}`, ""},
		{server.URL, `{"id": string(body.id), "zone": body.?zone.orValue("")}`, `{"id":"18446744073709551615","zone":""}`, ""},
		{server.URL, `{"zone": body.zone}`, "", "zone"},
		{server.URL, `{"peers": body.peers}`, `{"peers":["a"]}`, ""},
		{server.URL, `{"peers": [body.peers]}`, "", "only text"},
		{server.URL, `{"all": body}`, "", "flat"},
		{server.URL, `body.term`, "", "map"},
		{server.URL + "/follower", `{"status": status}`, `{"status":307}`, ""},
		{server.URL + "/follower", `{"term": body.term}`, "", "not JSON"},
		{server.URL + "/lines", `body`, `{"term":1}`, ""},
		{server.URL + "/lines?{}", `body`, "", "not JSON"},
		{server.URL + "/lines?failed", `body`, "", "not JSON"},
		{server.URL + "/dying", `{}`, down, "no answer"},
		{server.URL + "/huge", `{}`, "", "4 MiB"},
		{untrusted.URL, `{}`, "", "certificate"},
	} {
		expression, err := Compile(c.source)
		if err != nil {
			t.Fatal(err)
		}
		probe := Probe{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Minute, State: expression, NoAnswer: down}
		state, err := probe.ask(t.Context(), c.url)
		if state != c.state || (err == nil) != (c.trouble == "") || !strings.Contains(fmt.Sprint(err), c.trouble) {
			t.Errorf("%s of %s gave %s, %v", c.source, c.url, state, err)
		}
	}
}

// cluster refuses the first request that has events, and keeps those of the others.
type cluster struct {
	refusal *api.Error
	saved   []string
}

func (c *cluster) Send(_ context.Context, events []byte) (int, error) {
	if refusal := c.refusal; refusal != nil && len(events) > 0 {
		c.refusal = nil
		return 0, refusal
	}
	for text := range bytes.Lines(events) {
		var l line
		if err := json.Unmarshal(text, &l); err != nil {
			panic(err)
		}
		c.saved = append(c.saved, fmt.Sprintf("%d/%d at %d %s", l.Incarnation, l.Seq, l.Time, l.State))
	}
	return 0, nil
}

func TestUnsavedStatesGoOnInANewIncarnationUnlessTheNameIsTaken(t *testing.T) {
	for name, c := range map[string]struct {
		code api.Code
		at   api.Position
		want []string
	}{
		"sealed after an unanswered request": {api.CodeSealed, api.Position{Incarnation: 7, NextSeq: 12, Sealed: true}, []string{"8/1 at 2 {}", "8/2 at 3 "}},
		"restored from a backup":             {api.CodeSkipped, api.Position{Incarnation: 7, NextSeq: 4}, []string{"8/1 at 1 {}", "8/2 at 2 ", "8/3 at 3 "}},
		"taken":                              {api.CodeSealed, api.Position{Incarnation: 9, NextSeq: 2}, nil},
	} {
		c.at.Process = "a"
		to := &cluster{refusal: &api.Error{Code: c.code, Outcome: api.Refused, Processes: []api.Position{c.at}}}
		out := newOutbox(to, []Target{{Process: "a"}}, log.New(t.Output(), "", 0))
		*out.streams["a"] = stream{incarnation: 7, saved: 10, named: true}
		for at := range int64(3) {
			out.add("a", report{at: reading{wall: at + 1}, state: "{}", held: true})
		}
		if err := out.flush(t.Context(), true); (err != nil) != (c.want == nil) || !slices.Equal(to.saved, c.want) {
			t.Errorf("%s: saved %q, %v", name, to.saved, err)
		}
	}
}
