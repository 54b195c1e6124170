package httpstamp_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/skewmon/skewmon/sdk"
	"github.com/skewmon/skewmon/sdk/httpstamp"
)

// process numbers its states from 1, and lists what it has received as NAME/SEQ.
type process struct {
	name string

	mu       sync.Mutex
	sets     int
	received []string
}

func (p *process) set() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sets++
}

func (p *process) Stamp() (s sdk.Stamp) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := s.UnmarshalText(fmt.Appendf(nil, "%s:1:%d:5:5:0", p.name, p.sets+1)); err != nil {
		panic(err)
	}
	return s
}

func (p *process) Receive(s sdk.Stamp) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.received = append(p.received, fmt.Sprintf("%s/%d", s.Process(), s.Seq()))
}

func (p *process) expect(t *testing.T, want ...string) {
	t.Helper()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Equal(p.received, want) {
		t.Errorf("%s received %q, want %q", p.name, p.received, want)
	}
}

func call(t *testing.T, from *process, handler http.Handler) error {
	server := httptest.NewServer(handler)
	defer server.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	response, err := httpstamp.Transport(from, server.Client().Transport).RoundTrip(request)
	if len(request.Header) > 0 {
		t.Error("the caller's request was changed")
	}
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestAResponseTellsOfTheStateSetBeforeItHoweverItIsWritten(t *testing.T) {
	for name, answer := range map[string]func(http.ResponseWriter){
		"nothing":    func(http.ResponseWriter) {},
		"status":     func(w http.ResponseWriter) { w.WriteHeader(http.StatusConflict) },
		"body":       func(w http.ResponseWriter) { fmt.Fprint(w, "done") },
		"flusher":    func(w http.ResponseWriter) { w.(http.Flusher).Flush() },
		"controller": func(w http.ResponseWriter) { _ = http.NewResponseController(w).Flush() },
	} {
		t.Run(name, func(t *testing.T) {
			client, server := &process{name: "client"}, &process{name: "server"}
			err := call(t, client, httpstamp.Handler(server, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				server.expect(t, "client/1")
				w.WriteHeader(http.StatusEarlyHints)
				server.set()
				answer(w)
			})))
			if err != nil {
				t.Fatal(err)
			}
			client.expect(t, "server/2")
		})
	}
}

func TestStampsThatAProxyJoinedAreAllReceived(t *testing.T) {
	p := &process{name: "p"}
	if err := call(t, p, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header()[httpstamp.Header] = []string{"a:1:1:5:5:0, b%2Cc:1:2:5:5:0", "d:1:3:5:5:0"}
	})); err != nil {
		t.Fatal(err)
	}
	p.expect(t, "a/1", "b,c/2", "d/3")
}

func TestAMalformedStampIsAnErrorAndAMissingOneIsNot(t *testing.T) {
	for _, stamps := range [][]string{nil, {""}, {"a:1:1:5:5"}, {"a:1:1:5:5:0", "b"}, {"a:1:1:5:5:0, b"}} {
		p, served := &process{name: "p"}, false
		request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header[httpstamp.Header] = stamps
		httpstamp.Handler(p, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served = true })).ServeHTTP(answer, request)
		if served != (stamps == nil) || !served && (answer.Code != http.StatusBadRequest || !strings.Contains(answer.Body.String(), httpstamp.Header)) {
			t.Errorf("a request with %q got %d %q", stamps, answer.Code, answer.Body)
		}

		err := call(t, p, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header()[httpstamp.Header] = stamps }))
		if (err == nil) != (stamps == nil) {
			t.Errorf("a response with %q gave %v", stamps, err)
		}
		p.expect(t)
	}
}
