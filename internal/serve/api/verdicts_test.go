package api_test

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestFilters(t *testing.T) {
	backend := new(apitest.Backend)
	backend.Publish(apitest.Violation("r", "a", "b", 1, true), apitest.Violation("r/via/c", "a", "b,c", 2, false),
		apitest.Violation("s", "b", "c", 3, true), apitest.Violation("s", "b", "c", 4, false), apitest.Violation("s", "b", "c", 5, false))
	backend.Update(func(s *apitest.State) {
		s.Verdicts[3].Status, s.Verdicts[3].Reason, s.Verdicts[4].Status = verdict.Uncertain, verdict.Gap, verdict.Clear
		// A proof outweighs an estimate.
		s.Verdicts[0].Estimated, s.Verdicts[0].Overlap, s.Verdicts[1].Estimated, s.Verdicts[1].Overlap = true, -5, true, -5
	})
	h := api.New(backend, api.Options{})
	for query, want := range map[string]string{
		"": "1234", "status=all": "12345", "status=clear,uncertain": "45", "status=violated&status=clear": "1235",
		"certainty=proven": "13", "certainty=possible&status=all": "245", "rule=r": "12", "rule=r/via/c": "2",
		"likely=true": "134", "likely=false": "1234", "likely&certainty=possible": "",
		"process=a&process=c&status=violated": "123", "process=b,c": "2", "rule=s&process=a": "", "after=2": "34", "after=now": "",
	} {
		got := ""
		for line := range strings.Lines(ask(h, "GET /v1/verdicts?"+query, nil).Body.String()) {
			_, cursor, err := jsonl.ParseVerdict([]byte(line))
			if err != nil {
				t.Fatal(err)
			}
			got += cursor
		}
		if got != want {
			t.Errorf("%q gave verdicts %q, want %q", query, got, want)
		}
	}
}

func TestOnlyReadersWhoAskForOneCodingAloneGetIt(t *testing.T) {
	backend := new(apitest.Backend)
	for i := range 1000 {
		backend.Publish(apitest.Violation("r", "a", "b", int64(i), true))
	}
	read := func(accepted string) *httptest.ResponseRecorder {
		request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://127.0.0.1/v1/verdicts", nil), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", accepted)
		api.New(backend, api.Options{}).ServeHTTP(answer, request)
		return answer
	}
	plain := read("gzip, zstd")
	if lines := strings.Count(plain.Body.String(), "\n"); lines != 1000 || plain.Header().Get("Content-Encoding") != "" {
		t.Fatalf("a reader that lists several encodings got %d lines, with %v", lines, plain.Header())
	}
	for coding, decoder := range map[string]func(io.Reader) io.Reader{
		api.Snappy: func(r io.Reader) io.Reader { return snappy.NewReader(r) },
		"zstd": func(r io.Reader) io.Reader {
			d, _ := zstd.NewReader(r, zstd.WithDecoderConcurrency(1))
			return d
		},
	} {
		packed := read(coding)
		if packed.Header().Get("Content-Encoding") != coding || packed.Body.Len() > plain.Body.Len()/5 {
			t.Fatalf("%d bytes became %d, with %v", plain.Body.Len(), packed.Body.Len(), packed.Header())
		}
		if text, err := io.ReadAll(decoder(packed.Body)); err != nil || string(text) != plain.Body.String() {
			t.Errorf("the answer in %s differs from the plain one: %v", coding, err)
		}
	}
}

// follow opens a stream from a real server, which the test's end closes.
func follow(t *testing.T, backend api.Backend, query string) (*bufio.Reader, io.Closer) {
	t.Helper()
	server := httptest.NewServer(api.New(backend, api.Options{}))
	t.Cleanup(server.Close)
	response, err := http.Get(server.URL + "/v1/verdicts?follow=true" + query)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	return bufio.NewReader(response.Body), response.Body
}

func TestOnlyReadersWhoAskGetProgressLines(t *testing.T) {
	backend := new(apitest.Backend)
	backend.Update(func(s *apitest.State) { s.Rules = &rules.Set{Rules: []rules.Rule{{Name: "other"}}} })
	plain, _ := follow(t, backend, "")
	asking, _ := follow(t, backend, "&progress=10ms&rule=other")
	expect := func(want string) {
		await.Until(t, "progress is "+want, func() bool {
			line, _ := asking.ReadString('\n')
			return line == `{"cursor":"`+want+"\"}\n"
		})
	}
	expect("0")
	expect("0")
	backend.Publish(apitest.Violation("r", "a", "b", 1, true))
	expect("1")
	if line, err := plain.ReadString('\n'); !strings.HasPrefix(line, `{"rule":"r"`) {
		t.Errorf("the first line is %q, %v", line, err)
	}
}

func TestStalledReaderIsNotBufferedForAndLearnsOfExpiry(t *testing.T) {
	const total = 200_000
	backend := new(apitest.Backend)
	stalled, _ := follow(t, backend, "")
	backend.Publish(slices.Repeat([]verdict.Verdict{apitest.Violation(strings.Repeat("r", 1000), "a", "b", 1, true)}, total)...)
	if _, err := stalled.ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	backend.Update(func(s *apitest.State) { s.Expired = total })
	rest, err := io.ReadAll(stalled)
	if last := string(rest[max(0, len(rest)-80):]); err == nil || !strings.Contains(last, `{"code":"expired"`) {
		t.Errorf("the stream ended with %q and error %v", last, err)
	}
	if read := backend.State().Read; read > total/2 {
		t.Errorf("the node read %d verdicts for a reader that took one", read)
	}
}

func TestReaderThatLeavesFreesItsSubscription(t *testing.T) {
	backend := new(apitest.Backend)
	_, body := follow(t, backend, "")
	if open := backend.State().Open; open != 1 {
		t.Fatalf("%d subscriptions are open", open)
	}
	body.Close()
	await.Until(t, "the subscription is closed", func() bool { return backend.State().Open == 0 })
}

// overtaking lets a verdict expire just after each of the first few subscriptions is placed.
type overtaking struct {
	apitest.Backend
	times int
}

func (b *overtaking) Subscribe(after string, filter api.Filter) (api.Subscription, error) {
	defer b.Update(func(s *apitest.State) { s.Expired = min(s.Expired+1, b.times) })
	return b.Backend.Subscribe(after, filter)
}

func TestAReadWithoutACursorStartsAgainIfExpiryOvertakesIt(t *testing.T) {
	overtaken := func(times int) *overtaking {
		b := &overtaking{times: times}
		b.Publish(slices.Repeat([]verdict.Verdict{apitest.Violation("r", "a", "b", 1, true)}, times+1)...)
		return b
	}
	backend := overtaken(2)
	followed, _ := follow(t, overtaken(2), "")
	first, _ := followed.ReadString('\n')
	for _, text := range []string{first, ask(api.New(backend, api.Options{}), "GET /v1/verdicts", nil).Body.String()} {
		if _, cursor, err := jsonl.ParseVerdict([]byte(text)); err != nil || cursor != "3" {
			t.Errorf("the read gives %q", text)
		}
	}
	if open := backend.State().Open; open != 0 {
		t.Errorf("%d subscriptions are left open", open)
	}
	refusal(t, ask(api.New(overtaken(1), api.Options{}), "GET /v1/verdicts?after=0", nil), http.StatusGone)
	refusal(t, ask(api.New(overtaken(100), api.Options{}), "GET /v1/verdicts", nil), http.StatusGone)
}
