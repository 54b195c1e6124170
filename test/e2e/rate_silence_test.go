package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/sdk"
)

func TestAProcessThatIsRefusedForItsRateIsNotSealed(t *testing.T) {
	t.Parallel()
	s := startSecured(t, local.Config{Nodes: 1})
	s.as("admin", 0, "rules", "apply", writeFile(t, "rules.yaml", "max_silence: 8s\n"+clashRules("[[t-sdk, t-http], [t-sdk, t-again], [t-sdk, dead]]")))
	s.as("admin", 0, "token", "add", "radio", "--processes", "t-*", "--rate", "10kB")
	event := func(process string, seq int, pad string) string {
		return fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d}}%s`+"\n", process, seq, time.Now().UnixNano(), len(process), pad)
	}
	p, err := sdk.Connect(s.Addresses(), "t-sdk", sdk.WithCredentials(filepath.Join(s.keys, "radio")), sdk.WithHeartbeat(time.Second))
	must(t, err)
	defer p.Abandon()
	must(t, p.Set(sdk.Int("channel", 1)))
	must(t, p.Flush(patiently(t)))
	run := p.Status().Incarnation

	if _, refusal := s.ask("send", 0, "POST /v1/events", event("t-again", 1, "")); refusal != nil {
		t.Fatal(refusal)
	}

	// The padding takes 16 s to pay for.
	first := event("t-http", 1, strings.Repeat(" ", 32_000)) + strings.Repeat(strings.Repeat(" ", 31_999)+"\n", 4)
	await.Until(t, "the large request is saved", func() bool {
		status, _ := s.ask("radio", 0, "POST /v1/events", first)
		return status == http.StatusOK
	})
	if _, refusal := s.ask("send", 0, "POST /v1/events", event("dead", 1, "")); refusal != nil {
		t.Fatal(refusal)
	}
	must(t, p.Set(sdk.Int("channel", 2)))
	restarted, err := sdk.Connect(s.Addresses(), "t-again", sdk.WithCredentials(filepath.Join(s.keys, "radio")), sdk.WithHeartbeat(time.Second))
	must(t, err)
	defer restarted.Abandon()
	must(t, restarted.Set(sdk.Int("channel", 3)))
	must(t, restarted.Set(sdk.Int("channel", 4)))
	second, status := event("t-http", 2, ""), 0
	await.Until(t, "the debt is paid", func() bool {
		// The Python client sends no events until a request without any has been answered.
		if status, _ = s.ask("radio", 0, "POST /v1/events", ""); status == http.StatusOK {
			status, _ = s.ask("radio", 0, "POST /v1/events", second)
		}
		return status != http.StatusTooManyRequests
	})
	if err := p.Flush(patiently(t)); status != http.StatusOK || err != nil || p.Status().Incarnation != run {
		t.Errorf("the HTTP sender got %d, and the SDK's went from run %d to %d: %v", status, run, p.Status().Incarnation, err)
	}
	if err := restarted.Flush(patiently(t)); err != nil {
		t.Errorf("a process that restarted meanwhile: %v", err)
	}
	if status, _ := s.ask("send", 0, "POST /v1/events", event("dead", 2, "")); status == http.StatusOK {
		t.Error("a process that was silent for as long is not sealed")
	}
}
