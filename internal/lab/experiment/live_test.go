package experiment

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/live"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// outages leaves a slow machine ample time to settle after the restart at 200ms.
const outages = `
topology: {kind: hexagonal, towers: 24}
towers_per_process: 8
trials: 1
duration: 1500ms
hold: 100ms
refresh: 50ms
clocks: {epsilon: 50ms}
locking: {lease: 200ms, retry: 10ms}
faults:
  - {kind: pause, at: [0s], for: 50ms}
  - {kind: crash, at: [100ms], for: 100ms}
  - {kind: partition, at: [0s], share: 0.5, for: 20ms}
`

func checkLive(t *testing.T, config live.Config) {
	t.Helper()
	s := labtest.Scenario(t, outages)
	dir, rows := run(t, &Experiment{Scenario: s, Seed: 3, Engine: Live, Live: config})
	if simulated, _ := run(t, &Experiment{Scenario: s, Seed: 3, Engine: Sim}); read(t, dir, ScheduleFile) != read(t, simulated, ScheduleFile) {
		t.Error("the engines' schedules differ")
	}
	for _, row := range rows {
		number := func(column string) float64 {
			f, _ := strconv.ParseFloat(row[column], 64)
			return f
		}
		if row["converged"] != "true" || row["faults_delivered"] != "3" || number("steps") == 0 || row["crash_timed"] != "1" || row["pause_timed"] != "1" ||
			row["partition_timed"] != "1" || row["crash_censored"] != "0" || number("crash_recovery_true_ms") == 0 ||
			number("crash_recovery_true_ms") < number("crash_recovery_min_ms") || number("crash_recovery_true_ms") > number("crash_recovery_max_ms") ||
			number("true_ms") < number("converged_min_ms") || number("true_ms") > number("converged_max_ms") ||
			(row["mode"] == "locking") != (number("lock_messages") > 0) {
			t.Errorf("got %v", row)
		}
	}
}

func TestLiveOnOneMachine(t *testing.T) { checkLive(t, live.Config{Binary: localtest.Binary(t)}) }

func TestLiveOnSecuredHosts(t *testing.T) {
	dir := t.TempDir()
	secrets, rules := filepath.Join(dir, "secrets"), filepath.Join(dir, "rules.yaml")
	if err := errors.Join(secure.Create(secrets, nil), os.WriteFile(rules, []byte("epsilon: 50ms\nrules: []"), 0o600)); err != nil {
		t.Fatal(err)
	}
	guard, err := secure.LoadNode(filepath.Join(secrets, secure.NodeFolder))
	if err != nil {
		t.Fatal(err)
	}
	cluster := localtest.Start(t, local.Config{Rules: rules, Credentials: secrets})
	config := live.Config{Cluster: cluster.Addresses(), Credentials: filepath.Join(secrets, "admin")}
	host := live.HostConfig{Binary: localtest.Binary(t), Guard: guard, Credentials: filepath.Join(secrets, "send")}
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		config.Hosts = append(config.Hosts, listener.Addr().String())
		serving.Go(func() {
			if err := host.Serve(ctx, listener); err != nil {
				t.Error(err)
			}
		})
	}
	reader, err := secure.LoadClient(filepath.Join(secrets, "read"))
	if err != nil {
		t.Fatal(err)
	}
	conn, err := tls.Dial("tcp", config.Hosts[0], reader.TLS)
	if err != nil {
		t.Fatal(err)
	}
	err = rpc.NewClient(conn).Call("Host.Open", live.Session{Token: reader.Token}, nil)
	if conn.Close(); err == nil || !strings.Contains(err.Error(), "admin token") {
		t.Errorf("a read token got %v", err)
	}
	checkLive(t, config)
}

// slip is one more file for the example, with a program that panics.
const slip = `package main

import "github.com/skewmon/skewmon/lab"

type slip struct{ power }

func (slip) Step(*lab.Tower) lab.State { panic("a slip") }

func init() { lab.Register("slip", func(lab.Setup) (lab.Program, error) { return slip{power{100}}, nil }) }
`

func TestAProgramFromAnotherModule(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds another binary")
	}
	dir := t.TempDir()
	root, _ := filepath.Abs("../../..")
	module := strings.Replace(read(t, root, "go.mod"), "module github.com/skewmon/skewmon", "module example.com/power", 1) +
		"\nrequire github.com/skewmon/skewmon v0.0.0\nreplace github.com/skewmon/skewmon => " + strconv.Quote(root) + "\n"
	if err := errors.Join(os.CopyFS(dir, os.DirFS(filepath.Join(root, "examples/lab/ownprogram"))),
		os.WriteFile(filepath.Join(dir, "slip.go"), []byte(slip), 0o600),
		os.WriteFile(filepath.Join(dir, "slip.yaml"), []byte("program: slip\ntopology: {kind: ring, towers: 8}"), 0o600),
		os.WriteFile(filepath.Join(dir, "go.mod"), []byte(module), 0o600), os.WriteFile(filepath.Join(dir, "go.sum"), []byte(read(t, root, "go.sum")), 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, args := range []string{"go build -o power .", "./power lab run scenario.yaml --seed 2 --out out", "./power lab replay out"} {
		cmd := exec.CommandContext(t.Context(), strings.Fields(args)[0], strings.Fields(args)[1:]...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil || strings.HasSuffix(args, " out") && !strings.Contains(string(out), "Lock-free is ahead") {
			t.Fatalf("%s: %v\n%s", args, err, out)
		}
	}
	cmd := exec.CommandContext(t.Context(), "./power", strings.Fields("lab run slip.yaml --engine live --out slip")...)
	cmd.Dir = dir
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 2 || !strings.Contains(string(out), `the program "slip" panicked in Step`) {
		t.Errorf("a live program that panics gave status %d and\n%s", cmd.ProcessState.ExitCode(), out)
	}
}
