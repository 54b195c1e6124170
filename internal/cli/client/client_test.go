package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func connect(t *testing.T, nodes ...http.Handler) *client.Client {
	t.Helper()
	var addresses []string
	for _, node := range nodes {
		server := httptest.NewServer(node)
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	return client.New(addresses, secure.Client{})
}

func withVerdicts(count int) *apitest.Backend {
	backend := new(apitest.Backend)
	for i := range count {
		backend.Publish(apitest.Violation("r", "a", "b", int64(i), true))
	}
	return backend
}

// failing is a node that sends two and a half verdicts, and then fails.
func failing(fail func(*http.Request)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var lines []byte
		for i, v := range withVerdicts(3).State().Verdicts {
			lines = jsonl.AppendVerdict(lines, &v, fmt.Sprint(i+1))
		}
		_, _ = w.Write(lines[:len(lines)-2])
		_ = http.NewResponseController(w).Flush()
		fail(r)
	})
}

func TestFollowingSurvivesANodeWithNoGapOrRepeat(t *testing.T) {
	cutOff := withVerdicts(2)
	for name, first := range map[string]http.Handler{
		"killed":  failing(func(*http.Request) { panic(http.ErrAbortHandler) }),
		"frozen":  failing(func(r *http.Request) { <-r.Context().Done() }),
		"mute":    http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }),
		"cut off": api.New(cutOff, api.Options{}),
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			next, enough := int64(0), errors.New("enough")
			err := connect(t, first, api.New(withVerdicts(500), api.Options{})).Verdicts(ctx, client.Query{Follow: true}, func(line []byte) error {
				if v, _, err := jsonl.ParseVerdict(line); err != nil || v.From != next {
					return fmt.Errorf("verdict %d is %s", next, line)
				}
				if name == "cut off" {
					cutOff.Update(func(s *apitest.State) { s.NotReady = errors.New("no quorum") })
				}
				if next++; next == 500 {
					return enough
				}
				return nil
			})
			if !errors.Is(err, enough) {
				t.Fatal(err)
			}
		})
	}
}

func TestVerdictsAreCompressedOnlyBetweenMachines(t *testing.T) {
	node := api.New(withVerdicts(500), api.Options{})
	for _, remote := range []bool{false, true} {
		var compressed atomic.Bool
		c := connect(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			node.ServeHTTP(w, r)
			compressed.Store(w.Header().Get("Content-Encoding") != "")
		}))
		if remote {
			c.ActRemote()
		}
		count := 0
		err := c.Verdicts(t.Context(), client.Query{}, func(line []byte) error {
			count++
			_, _, err := jsonl.ParseVerdict(line)
			return err
		})
		if err != nil || count != 500 || compressed.Load() != remote {
			t.Errorf("remote %t: %d verdicts, compressed %t, %v", remote, count, compressed.Load(), err)
		}
	}
}

func TestExpiredCursorIsFinal(t *testing.T) {
	backend := withVerdicts(10)
	backend.Update(func(s *apitest.State) { s.Expired = 5 })
	err := connect(t, api.New(backend, api.Options{})).Verdicts(t.Context(), client.Query{Follow: true, After: "2"}, func([]byte) error { return nil })
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeExpired {
		t.Fatalf("got %v", err)
	}
}

func TestReadingWithoutFollowingGivesUp(t *testing.T) {
	down := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	if err := connect(t, down, down).Verdicts(t.Context(), client.Query{}, func([]byte) error { return nil }); err == nil {
		t.Fatal("no node answered, and that passed for an empty list")
	}
}

func TestStatusPrefersANodeThatIsReady(t *testing.T) {
	node := func(name string, ready bool) http.Handler {
		backend := new(apitest.Backend)
		backend.Update(func(s *apitest.State) { s.Status = api.Status{Node: name, Ready: ready} })
		return api.New(backend, api.Options{})
	}
	for want, c := range map[string]*client.Client{
		"third": connect(t, node("first", false), node("second", false), node("third", true)),
		"first": connect(t, node("first", false), node("second", false)),
	} {
		if status, err := c.Status(t.Context(), 0); err != nil || status.Node != want {
			t.Errorf("got %q and %v, want %q", status.Node, err, want)
		}
	}
}

func line(seq int) string {
	return fmt.Sprintf(`{"process":"a","seq":%d,"time":1790000000000000000,"state":{"pad":%q}}`+"\n", seq, strings.Repeat("x", 1000))
}

func TestSendResendsUntilSaved(t *testing.T) {
	var tries atomic.Int32
	node := api.New(new(apitest.Backend), api.Options{})
	c := connect(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch tries.Add(1) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			api.WriteError(w, api.Errorf(api.CodeOverloaded, "busy"))
		default:
			node.ServeHTTP(w, r)
		}
	}))
	if saved, err := c.Send(t.Context(), []byte(line(1)+line(2))); saved != 2 || err != nil || tries.Load() != 3 {
		t.Fatalf("saved %d in %d tries: %v", saved, tries.Load(), err)
	}
}

func TestUploadNamesTheLineOfTheWholeTrace(t *testing.T) {
	var trace strings.Builder
	for seq := 1; seq <= 2500; seq++ {
		trace.WriteString("# a comment\r\n" + line(seq))
	}
	backend := new(apitest.Backend)
	saved, err := connect(t, api.New(backend, api.Options{})).Upload(t.Context(), strings.NewReader(trace.String()+"oops"), client.Upload{Timeout: time.Minute})
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok || refusal.Line != 5001 || saved == 0 || saved != len(backend.State().Events) {
		t.Fatalf("reported %d of %d events saved, and %v", saved, len(backend.State().Events), err)
	}
}

func TestLiveUploadDoesNotWaitForAFullBatch(t *testing.T) {
	backend := new(apitest.Backend)
	c := connect(t, api.New(backend, api.Options{}))
	trace, writer := io.Pipe()
	done := make(chan error)
	go func() {
		_, err := c.Upload(t.Context(), trace, client.Upload{Live: true, Timeout: time.Minute})
		done <- err
	}()
	fmt.Fprint(writer, line(1))
	await.Until(t, "the event is saved", func() bool { return len(backend.State().Events) == 1 })
	writer.Close()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}

func TestFollowerGrowsPatientWhenNodesKeepFailingIt(t *testing.T) {
	for name, fail := range map[string]func(*http.Request){
		"silent":    func(r *http.Request) { <-r.Context().Done() },
		"sent away": func(*http.Request) {},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			node := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.FormValue("progress") == "120ms" {
					cancel()
				}
				_, _ = io.WriteString(w, `{"cursor":"1"}`+"\n")
				_ = http.NewResponseController(w).Flush()
				fail(r)
			})
			if err := connect(t, node, node, node).Verdicts(ctx, client.Query{Follow: true}, nil); !errors.Is(err, context.Canceled) {
				t.Errorf("it never asked for rarer signs of life: %v", err)
			}
		})
	}
}
