package api_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

// ask makes a request such as "GET /readyz" of a handler, with headers as name and value.
func ask(h http.Handler, request string, body io.Reader, headers ...string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(request, " ")
	r, w := httptest.NewRequest(method, "http://127.0.0.1:7411"+path, body), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Host = cmp.Or(r.Header.Get("Host"), r.Host)
	h.ServeHTTP(w, r)
	return w
}

func refusal(t *testing.T, w *httptest.ResponseRecorder, status int) api.Error {
	t.Helper()
	var e api.Error
	if err := json.Unmarshal(w.Body.Bytes(), &e); err != nil || w.Code != status || e.Code == "" || e.Message == "" {
		t.Fatalf("got %d %s, want an error with status %d", w.Code, w.Body, status)
	}
	return e
}

func line(process string, seq int) string {
	return fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d}}`+"\n", process, seq, 1790000000000000000+seq, seq%64)
}

func TestBadLineRefusesWholeRequest(t *testing.T) {
	backend := new(apitest.Backend)
	h := api.New(backend, api.Options{})
	if w := ask(h, "POST /v1/events", strings.NewReader(line("a", 1))); w.Code != http.StatusOK || w.Body.String() != "{\"saved\":1}\n" {
		t.Fatalf("got %d %s", w.Code, w.Body)
	}
	e := refusal(t, ask(h, "POST /v1/events", strings.NewReader(line("b", 1)+"\n"+line("a", 2)+"{oops\n")), http.StatusBadRequest)
	want := []api.Position{{Process: "a", Incarnation: 1, NextSeq: 2}, {Process: "b", Incarnation: 1, NextSeq: 1}}
	if e.Line != 4 || e.Outcome != api.Refused || !reflect.DeepEqual(e.Processes, want) || len(backend.State().Events) != 1 {
		t.Errorf("got %+v, with %d events saved", e, len(backend.State().Events))
	}
}

func TestRefusalsFromTheNode(t *testing.T) {
	at := api.EventID{Stream: event.Stream{Process: "b", Incarnation: 1}, Seq: 2}
	for _, c := range []struct {
		err          error
		status, line int
		outcome      api.Outcome
		retry        bool
	}{
		{&api.Error{Code: api.CodeConflict, Message: "differs", At: at}, 409, 4, api.Refused, false},
		{api.Errorf(api.CodeOverloaded, "busy"), 429, 0, api.Refused, true},
		{api.Errorf(api.CodeDiskFull, "full"), 429, 0, api.Refused, true},
		{api.Errorf(api.CodeNoQuorum, "alone"), 503, 0, api.Unknown, true},
		{errors.New("surprise"), 500, 0, api.Unknown, false},
	} {
		backend := new(apitest.Backend)
		backend.Update(func(s *apitest.State) { s.Refusal = c.err })
		w := ask(api.New(backend, api.Options{}), "POST /v1/events", strings.NewReader(line("a", 1)+line("b", 1)+line("a", 2)+line("b", 2)))
		e := refusal(t, w, c.status)
		if e.Line != c.line || e.Outcome != c.outcome || len(e.Processes) != 2 || (w.Header().Get("Retry-After") != "") != c.retry {
			t.Errorf("%v became %+v with headers %v", c.err, e, w.Header())
		}
	}
}

func TestSizeLimits(t *testing.T) {
	h := api.New(new(apitest.Backend), api.Options{})
	blank := strings.Repeat(strings.Repeat(" ", 1<<20)+"\n", api.MaxBodyBytes>>20)
	refusal(t, ask(h, "POST /v1/events", strings.NewReader(blank)), http.StatusRequestEntityTooLarge)
	unknownLength := io.MultiReader(strings.NewReader(blank))
	refusal(t, ask(h, "POST /v1/events", unknownLength), http.StatusRequestEntityTooLarge)
	long := line("a", 1) + strings.Repeat("x", jsonl.MaxLineBytes+1)
	if e := refusal(t, ask(h, "POST /v1/events", strings.NewReader(long)), http.StatusRequestEntityTooLarge); e.Line != 2 {
		t.Errorf("the long line is number %d", e.Line)
	}
}

func TestUploadsPastTheBudgetAreRefusedUntilOthersEnd(t *testing.T) {
	h := api.New(new(apitest.Backend), api.Options{})
	var writers []*io.PipeWriter
	answers, whole := make(chan int, 8), []byte(strings.Repeat(strings.Repeat(" ", 1<<16-1)+"\n", api.MaxBodyBytes>>16))
	for range cap(answers) {
		body, writer := io.Pipe()
		r, w := httptest.NewRequest(http.MethodPost, "http://localhost/v1/events", body), httptest.NewRecorder()
		r.ContentLength = api.MaxBodyBytes
		go func() {
			h.ServeHTTP(w, r)
			answers <- w.Code
		}()
		_, _ = writer.Write(whole)
		_, _ = writer.Write(nil) // Returns once all of that is charged.
		writers = append(writers, writer)
	}
	refusal(t, ask(h, "POST /v1/events", strings.NewReader(line("a", 1))), http.StatusTooManyRequests)
	for _, writer := range writers {
		writer.CloseWithError(io.ErrUnexpectedEOF)
		if status := <-answers; status != http.StatusRequestTimeout {
			t.Errorf("a body that broke off got %d", status)
		}
	}
	if w := ask(h, "POST /v1/events", strings.NewReader(line("a", 1))); w.Code != http.StatusOK {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}

func TestMistakenRequests(t *testing.T) {
	h := api.New(new(apitest.Backend), api.Options{})
	for request, status := range map[string]int{
		"GET /v1/verdict": 404, "DELETE /v1/events": 405, "POST /v1/verdicts": 405, "GET /v1/events?process=": 400,
		"GET /v1/verdicts?proces=a": 400, "GET /v1/verdicts?status=bad": 400, "GET /v1/verdicts?certainty=sure": 400,
		"GET /v1/verdicts?follow=maybe": 400, "GET /v1/verdicts?after=junk": 400, "GET /v1/verdicts?rule=%zz": 400,
		"GET /v1/status?limit=-1": 400, "PUT /v1/rules?from=yesterday": 400, "PUT /v1/rules": 400,
	} {
		t.Run(request, func(t *testing.T) { refusal(t, ask(h, request, nil), status) })
	}
}

func TestNodeThatIsNotReadyAnswersOnlyStatus(t *testing.T) {
	backend := new(apitest.Backend)
	backend.Update(func(s *apitest.State) { s.NotReady = errors.New("catching up") })
	h := api.New(backend, api.Options{})
	for _, request := range []string{"GET /readyz", "GET /v1/verdicts", "GET /v1/events?process=a", "POST /v1/events"} {
		t.Run(request, func(t *testing.T) {
			t.Parallel()
			if e := refusal(t, ask(h, request, strings.NewReader(line("a", 1))), 503); e.Message != "catching up" || e.Outcome == api.Unknown {
				t.Errorf("got %+v", e)
			}
		})
	}
	if w := ask(h, "GET /v1/status", nil); w.Code != http.StatusOK || strings.Contains(w.Body.String(), "null") {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}

func TestFullNodeStillAnswersReads(t *testing.T) {
	backend := new(apitest.Backend)
	backend.Update(func(s *apitest.State) { s.NotReady = api.Errorf(api.CodeDiskFull, "the disk is full") })
	h := api.New(backend, api.Options{})
	refusal(t, ask(h, "GET /readyz", nil), http.StatusServiceUnavailable)
	if w := ask(h, "GET /v1/verdicts", nil); w.Code != http.StatusOK {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}

func TestForeignPagesAreRefused(t *testing.T) {
	h := api.New(new(apitest.Backend), api.Options{})
	for _, c := range []struct {
		header, value string
		status        int
	}{
		{"Host", "localhost:7411", 200}, {"Host", "[::1]:7411", 200}, {"Host", "other.example:7411", 403}, {"Host", "127.0.0.1.example", 403},
		{"Origin", "http://127.0.0.1:7411", 200}, {"Origin", "http://127.0.0.1:8080", 403}, {"Origin", "null", 403},
		{"Sec-Fetch-Site", "same-origin", 200}, {"Sec-Fetch-Site", "none", 200}, {"Sec-Fetch-Site", "same-site", 403}, {"Sec-Fetch-Site", "cross-site", 403},
	} {
		for _, request := range []string{"GET /v1/status", "POST /v1/events"} {
			if w := ask(h, request, nil, c.header, c.value); w.Code != c.status {
				t.Errorf("%s with %s: %s got %d", request, c.header, c.value, w.Code)
			}
		}
	}
}

func TestEachTokenHasItsRole(t *testing.T) {
	dir := t.TempDir()
	if err := secure.Create(dir, nil); err != nil {
		t.Fatal(err)
	}
	node, err := secure.LoadNode(filepath.Join(dir, secure.NodeFolder))
	if err != nil {
		t.Fatal(err)
	}
	backend := new(apitest.Backend)
	backend.Update(func(s *apitest.State) { s.Version = 1 })
	h := api.New(backend, api.Options{Credentials: node})
	requests := []string{"GET /readyz", "POST /v1/events", "GET /v1/events?process=a", "GET /v1/verdicts", "GET /v1/status", "GET /metrics", "PUT /v1/rules"}
	const someRules = "{epsilon: 5ms, topology: [[a, b]], rules: [{name: r, over: neighbours, when: a.x == b.x}]}"
	ask(api.New(backend, api.Options{}), "PUT /v1/rules", strings.NewReader(someRules))
	for role, want := range map[string][]int{
		"nobody": {200, 401, 401, 401, 401, 401, 401},
		"send":   {200, 200, 403, 403, 403, 403, 403},
		"read":   {200, 403, 200, 200, 200, 200, 403},
		"admin":  {200, 200, 200, 200, 200, 200, 200},
	} {
		credentials, _ := secure.LoadClient(filepath.Join(dir, role))
		for i, request := range requests {
			body := map[string]string{"PUT /v1/rules": someRules}[request]
			if w := ask(h, request, strings.NewReader(body), "Authorization", "Bearer "+credentials.Token); w.Code != want[i] {
				t.Errorf("%s by %s got %d %s", request, role, w.Code, w.Body)
			}
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add("status=all&process=a", line("a", 1)+line("a", 3))
	f.Add("after=1&progress=1s", `{"process":"a","seq":1,"time":"2026-09-21T14:13:20Z","last":true}`)
	f.Fuzz(func(t *testing.T, query, body string) {
		h := api.New(new(apitest.Backend), api.Options{})
		if w := ask(h, "POST /v1/events", strings.NewReader(body)); w.Code >= 500 {
			t.Errorf("got %d %s", w.Code, w.Body)
		}
		r, w := httptest.NewRequest(http.MethodGet, "http://localhost/v1/verdicts", nil), httptest.NewRecorder()
		r.URL.RawQuery = "follow=false&" + query
		if h.ServeHTTP(w, r); w.Code >= 500 {
			t.Errorf("got %d %s", w.Code, w.Body)
		}
	})
}

func TestClientThatSendsAllBeforeReadingGetsTheReason(t *testing.T) {
	server := httptest.NewServer(api.New(new(apitest.Backend), api.Options{}))
	defer server.Close()
	for size, want := range map[int]int{api.MaxBodyBytes: 400, 2 * api.MaxBodyBytes: 413} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := fmt.Fprintf(conn, "POST /v1/events HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", size, strings.Repeat("bad\n", size/4)); err != nil {
			t.Fatal(err)
		}
		if answer, _ := io.ReadAll(conn); !strings.HasPrefix(string(answer), fmt.Sprint("HTTP/1.1 ", want)) {
			t.Errorf("%d bytes got %s", size, answer)
		}
	}
}
