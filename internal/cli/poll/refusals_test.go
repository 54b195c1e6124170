package poll

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestPollAndSendFitTheirRequestsToAProxysLimit(t *testing.T) {
	var saved, refused atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if len(body) > 4000 {
			refused.Add(1)
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		saved.Add(int64(bytes.Count(body, []byte("\n"))))
		w.Header().Set(api.VersionHeader, "1")
		fmt.Fprint(w, "{}")
	}))
	defer proxy.Close()
	to := client.New([]string{proxy.URL}, secure.Client{})
	for name, send := range map[string]func(state string) error{
		"poll": func(state string) error {
			out := newOutbox(to, []Target{{Process: "a"}}, log.New(t.Output(), "", 0))
			out.add("a", slices.Repeat([]report{{state: state}}, 1000)...)
			return out.flush(t.Context(), true)
		},
		"send": func(state string) error {
			_, err := to.Upload(t.Context(), strings.NewReader(strings.Repeat(state+"\n", 1000)), client.Upload{Timeout: time.Minute})
			return err
		},
	} {
		if err := send(fmt.Sprintf(`{"v":"%050d"}`, 0)); err != nil || saved.Swap(0) != 1000 || refused.Load() > 8 {
			t.Errorf("%s was refused %d times: %v", name, refused.Load(), err)
		}
		if err := send(fmt.Sprintf(`{"v":"%05000d"}`, 0)); !strings.Contains(fmt.Sprint(err), "raise its limit") {
			t.Errorf("%s gives %v for an event that cannot pass", name, err)
		}
		refused.Store(0)
	}
}

// held refuses every incarnation up to its holder's.
type held struct {
	cluster
	holder api.Position
}

func (c *held) Send(ctx context.Context, events []byte) (int, error) {
	if bytes.Contains(events, []byte(`"incarnation":7,`)) {
		return 0, &api.Error{Code: api.CodeSealed, Outcome: api.Refused, Line: 1, Processes: []api.Position{c.holder}, HeldFor: 1, GivenUp: c.holder.Sealed}
	}
	return c.cluster.Send(ctx, events)
}

func TestAYoungerHolderThatWasGivenUpOnHasAMinuteToReturn(t *testing.T) {
	for _, returns := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			to := &held{holder: api.Position{Process: "a", Incarnation: 9, NextSeq: 5, Sealed: true}}
			out := newOutbox(to, []Target{{Process: "a"}}, log.New(t.Output(), "", 0))
			out.streams["a"].incarnation = 7
			out.add("a", report{state: "{}"})
			goOn := func(d time.Duration) (err error) {
				for end := time.Now().Add(d); err == nil && time.Now().Before(end); {
					time.Sleep(100 * time.Millisecond)
					err = out.flush(t.Context(), true)
				}
				return err
			}
			if err := goOn(50 * time.Second); err != nil || len(to.saved) > 0 {
				t.Fatalf("it has saved %q: %v", to.saved, err)
			}
			if returns {
				to.holder = api.Position{Process: "a", Incarnation: 10, NextSeq: 2}
			}
			if err := goOn(20 * time.Second); (err != nil) != returns || (len(to.saved) == 0) != returns {
				t.Errorf("if the holder returns (%v), it saves %q: %v", returns, to.saved, err)
			}
		})
	}
}
