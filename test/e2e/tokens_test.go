package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/sdk"
)

// secured is a cluster with credentials.
type secured struct {
	*local.Cluster
	t    *testing.T
	keys string
}

func startSecured(t *testing.T, config local.Config) secured {
	t.Helper()
	config.Credentials, config.Rules = filepath.Join(t.TempDir(), "keys"), writeFile(t, "rules.yaml", clashRules("[[a, b]]"))
	must(t, secure.Create(config.Credentials, nil))
	return secured{localtest.Start(t, config), t, config.Credentials}
}

// as runs a command with one of the folders of credentials.
func (s secured) as(folder string, status int, args ...string) string {
	s.t.Helper()
	return run(s.t, command(s.t, s.Cluster, append(args, "--credentials", filepath.Join(s.keys, folder))...), status)
}

// ask makes a request of one node until it has a quorum, and returns the status and any refusal.
func (s secured) ask(folder string, node int, request, body string) (status int, refusal *api.Error) {
	s.t.Helper()
	credentials, err := secure.LoadClient(filepath.Join(s.keys, folder))
	must(s.t, err)
	c := client.New([]string{s.Nodes[node].Address}, credentials)
	defer c.Close()
	method, path, _ := strings.Cut(request, " ")
	await.Until(s.t, "the node answers", func() bool {
		err := c.Call(s.t.Context(), method, path, []byte(body), nil)
		status, refusal = http.StatusOK, nil
		if errors.As(err, &refusal) {
			status = refusal.Code.HTTPStatus()
		}
		return err == nil || refusal != nil && status != http.StatusServiceUnavailable
	})
	return status, refusal
}

func (s secured) connect(folder, process string) *sdk.Process {
	s.t.Helper()
	p, err := sdk.Connect(s.Addresses(), process, sdk.WithCredentials(filepath.Join(s.keys, folder)))
	must(s.t, err)
	s.t.Cleanup(p.Abandon)
	return p
}

func TestATeamsTokenDoesOnlyWhatItWasGiven(t *testing.T) {
	t.Parallel()
	s := startSecured(t, local.Config{})
	printed := s.as("admin", 0, "token", "add", "radio", "--processes", "cell-*,hub", "--set", "radio", "--rate", "20MB/s")
	s.as("admin", 0, "token", "add", "sender", "--processes", "x")
	for want, args := range map[string][]string{
		"already the token radio": {"add", "radio", "--set", "a", "--dir", filepath.Join(s.keys, "again")},
		"name a new folder":       {"add", "node", "--set", "a"},
		"would allow nothing":     {"add", "again"},
		"--rate is":               {"add", "again", "--processes", "a", "--rate", "fast"},
		"no token named":          {"remove", "raido"},
	} {
		expectText(t, s.as("admin", 2, append([]string{"token"}, args...)...), want)
	}
	if _, err := os.Stat(filepath.Join(s.keys, "again")); err == nil {
		t.Error("a refused token has left its folder")
	}
	printed += s.as("admin", 0, "token", "list")
	expectText(t, strings.Join(strings.Fields(printed), " "), "RATE radio cell-*,hub radio 20 MB/s sender x - -")

	send(t, s.Client(), (&tower{name: "a"}).takes(0, 1))
	own, mixed := (&tower{name: "cell-1"}).takes(0, 1), (&tower{name: "cell-2"}).takes(0, 1)+(&tower{name: "a"}).takes(0, 2)
	for i, c := range []struct {
		folder, request, body string
		want                  int
	}{
		{"radio", "POST /v1/events", own, 200},
		{"radio", "POST /v1/events", mixed, 403},
		{"radio", "GET /v1/events?process=cell-2", "", 404},
		{"radio", "POST /v1/superseded", `{"process":"a"}`, 403},
		{"radio", "POST /v1/retire", `{"process":"cell-1"}`, 403},
		{"radio", "PUT /v1/rules", clashRules("[[a, c]]"), 403},
		{"radio", "PUT /v1/rules?set=core", radioRules, 403},
		{"radio", "PUT /v1/rules?set=radio&without_shard=1", radioRules, 403},
		{"radio", "GET /v1/tokens", "", 403},
		{"radio", "DELETE /v1/tokens/sender", "", 403},
		{"sender", "POST /v1/events", (&tower{name: "x"}).takes(0, 1), 200},
		{"sender", "GET /v1/status", "", 403},
		{"sender", "PUT /v1/rules?set=radio", radioRules, 403},
		{"send", "POST /v1/tokens", `{"name":"n","set":"s"}`, 403},
		{"admin", "POST /v1/tokens", `{"name":"n","set":"s","sha256":"00"}`, 400},
	} {
		if status, refusal := s.ask(c.folder, i%3, c.request, c.body); status != c.want || status == 403 && len(refusal.Processes) > 0 {
			t.Errorf("%s by %s got %d %+v", c.request, c.folder, status, refusal)
		}
	}
	expectText(t, s.as("radio", 0, "rules", "apply", "--set", "radio", writeFile(t, "radio.yaml", radioRules)), "Version 2")

	cell, impostor := s.connect("radio", "cell-3"), s.connect("radio", "a")
	must(t, errors.Join(cell.Set(sdk.Int("channel", 1)), cell.Flush(patiently(t))))
	if err := errors.Join(impostor.Set(sdk.Int("channel", 1)), impostor.Flush(patiently(t))); !strings.Contains(fmt.Sprint(err), "the token radio may not send as") {
		t.Errorf("under another's name the SDK got %v", err)
	}
	send(t, s.Client(), (&tower{name: "a"}).takes(0, 1))

	// The tokens outlive all the nodes.
	for _, n := range s.Nodes {
		n.Kill()
	}
	must(t, s.Start(patiently(t)))
	must(t, errors.Join(cell.Set(sdk.Int("channel", 2)), cell.Flush(patiently(t))))

	s.as("admin", 0, "token", "remove", "radio")
	for node := range s.Nodes {
		await.Until(t, "the token is refused", func() bool {
			status, _ := s.ask("radio", node, "POST /v1/events", own)
			return status == http.StatusUnauthorized
		})
	}
	await.Until(t, "its sender is turned away", func() bool { return strings.Contains(fmt.Sprint(cell.Status().Err), "token") })
	if status, refusal := s.ask("sender", 0, "POST /v1/events", ""); status != http.StatusOK {
		t.Errorf("the other token got %v", refusal)
	}
	secret, err := os.ReadFile(filepath.Join(s.keys, "radio", "token"))
	if must(t, err); strings.Contains(printed+s.Nodes[0].LogTail(), strings.TrimSpace(string(secret))) {
		t.Error("the token was printed or logged")
	}
}

func TestATokenThatIsOverItsRateIsRefusedEverywhereAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	s := startSecured(t, local.Config{})
	s.as("admin", 0, "token", "add", "flood", "--processes", "f-*", "--rate", "1kB")
	s.as("admin", 0, "token", "add", "slow", "--processes", "s-*", "--rate", "20kB")
	for node := range s.Nodes {
		if _, refusal := s.ask("flood", node, "POST /v1/events", ""); refusal != nil {
			t.Fatal(refusal)
		}
	}
	// It then owes for many minutes, even if this had to be repeated.
	if status, refusal := s.ask("flood", 0, "POST /v1/events", clashes(&tower{name: "f-1"}, &tower{name: "f-2"}, 0, 3000)); status != http.StatusOK && status != http.StatusTooManyRequests {
		t.Fatal(refusal)
	}
	for node := range s.Nodes {
		await.Until(t, "the token is over its rate", func() bool {
			status, refusal := s.ask("flood", node, "POST /v1/events", "\n")
			return status == http.StatusTooManyRequests && strings.Contains(refusal.Message, "over its rate of 1000 bytes")
		})
	}
	flood := s.connect("flood", "f-3")
	must(t, flood.Set(sdk.Int("channel", 1)))
	await.Until(t, "the SDK is refused", func() bool { return strings.Contains(fmt.Sprint(flood.Status().Err), "over its rate") })

	// A sender that is refused resends, and loses nothing.
	slow, began := s.connect("slow", "s-1"), time.Now()
	const changes = 20
	for i := range changes {
		var fields []sdk.Field
		for f := range 16 {
			fields = append(fields, sdk.String(fmt.Sprint("f", f), fmt.Sprintf("%0200d", i)))
		}
		must(t, errors.Join(slow.Set(fields...), slow.Flush(patiently(t))))
	}
	if took := time.Since(began); took < time.Second {
		t.Errorf("64 kB took %v", took)
	}
	if saved := s.as("admin", 0, "export", "--process", "s-1"); strings.Count(saved, `"f0"`) != changes {
		t.Errorf("%d changes are saved", strings.Count(saved, `"f0"`))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if flood.Flush(ctx) == nil {
		t.Error("the flood's event is saved")
	}
}
