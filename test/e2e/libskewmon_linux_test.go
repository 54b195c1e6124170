package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	towersExample = "../../examples/towers"
	strictC       = "cc -std=c11 -O2 -Wall -Wextra -Wpedantic -Wconversion -Wno-sign-conversion -Werror "
	// These link as docs/c.md says to.
	sharedFlags = ` $(pkg-config --cflags --libs skewmon) -Wl,-rpath,$(pkg-config --variable=libdir skewmon)`
	staticFlags = ` $(pkg-config --cflags skewmon) $(pkg-config --variable=libdir skewmon)/libskewmon.a -pthread`
)

// library is a folder into which libskewmon was built.
type library string

func TestLibskewmon(t *testing.T) {
	needs(t, "cc")
	needs(t, "pkg-config")
	lib := library(t.TempDir())
	run(t, exec.CommandContext(t.Context(), "../../scripts/build-c", string(lib)), 0)
	t.Run("shared", func(t *testing.T) { lib.answersEachCall(t, sharedFlags) })
	t.Run("static", func(t *testing.T) { lib.answersEachCall(t, staticFlags) })
	t.Run("C towers through a killed node", lib.towersAgreeWithTrueTime)
	t.Run("Rust", lib.rustTowerClashesWithC)
	t.Run("hosts", lib.harmsNoHost)
	t.Run("a replaced token", lib.opensWithTheTokenThatTheFolderHasNow)
	t.Run("benchmark", func(t *testing.T) { lib.compile(t, strictC+"../../benchmarks/c/calls.c"+sharedFlags) })
	t.Run("C++", func(t *testing.T) {
		needs(t, "c++")
		lib.compile(t, "c++ -Wall -Wextra -Werror -c -x c++ "+string(lib)+"/include/skewmon.h")
	})
}

// compile runs a compiler's command line, and returns what that made.
func (l library) compile(t *testing.T, line string) (program string) {
	t.Helper()
	program = filepath.Join(t.TempDir(), "program")
	cmd := exec.CommandContext(patiently(t), "sh", "-c", line+` -o "$0"`, program)
	cmd.Env = append(os.Environ(), "PKG_CONFIG_PATH="+filepath.Join(string(l), "lib/pkgconfig"))
	run(t, cmd, 0)
	return program
}

func aimedAt(t *testing.T, cluster *local.Cluster, dir, program string, args ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(patiently(t), program, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "SKEWMON_CLUSTER="+strings.Join(cluster.Addresses(), ","))
	return cmd
}

func (l library) answersEachCall(t *testing.T, linking string) {
	cluster := start(t, "[[a, b]]")
	run(t, aimedAt(t, cluster, t.TempDir(), l.compile(t, strictC+"testdata/calls.c"+linking)), 0)

	events, err := cluster.Client().Events(patiently(t), "a")
	must(t, err)
	defer events.Close()
	saved, err := io.ReadAll(events)
	must(t, err)
	expectText(t, string(saved),
		`{"channel":7,"floats":[1.5],"ints":[-1,9223372036854775807],"power":0.5,"text":"Zürich","texts":["Zürich",""],"up":true}`,
		`"next":"zürich"`)
	for _, v := range verdicts(t, cluster.Client(), client.Query{Status: "violated"}) {
		t.Errorf("a state outlasted the bad one that followed it: %+v", v)
	}
}

// tuning is a tower's hold on a channel. It began within start, and ended within end, on the clock that all the towers share.
type tuning struct {
	channel    int
	start, end struct{ least, most int64 }
}

// readTunings takes what a tower printed. The last one's end is not known.
func readTunings(t *testing.T, printed string) (all []tuning) {
	t.Helper()
	for lines := bufio.NewScanner(strings.NewReader(printed)); lines.Scan(); {
		var next tuning
		_, err := fmt.Sscan(lines.Text(), new(int), &next.channel, &next.start.least, &next.start.most)
		must(t, err)
		next.end.least, next.end.most = next.start.least, math.MaxInt64
		if len(all) > 0 {
			all[len(all)-1].end = next.start
		}
		all = append(all, next)
	}
	return all
}

// clash names two towers, and a change of each.
type clash struct {
	towers  [2]string
	changes [2]int
}

// sureClashes finds those that the towers' own records leave in no doubt.
func sureClashes(tunings map[string][]tuning, towers [2]string) (found []clash) {
	a, b := tunings[towers[0]], tunings[towers[1]]
	for i, j := 0, 0; i < len(a) && j < len(b); {
		if a[i].channel == b[j].channel && max(a[i].start.most, b[j].start.most) < min(a[i].end.least, b[j].end.least) {
			found = append(found, clash{towers, [2]int{i + 1, j + 1}})
		}
		if a[i].end.least < b[j].end.least {
			i++
		} else {
			j++
		}
	}
	return found
}

// citedClash reads a violation, and reports whether it is proven.
func citedClash(t *testing.T, line string) (c clash, proven bool) {
	t.Helper()
	var v struct {
		Certainty string
		Intervals [2]struct {
			Process string
			State   struct{ Change int }
		}
	}
	must(t, json.Unmarshal([]byte(line), &v))
	for i, in := range v.Intervals {
		c.towers[i], c.changes[i] = in.Process, in.State.Change
	}
	return c, v.Certainty == "proven"
}

func (l library) towersAgreeWithTrueTime(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Rules: towersExample + "/rules.yaml"})
	program, dir := l.compile(t, strictC+towersExample+"/tower.c"+sharedFlags), t.TempDir()
	towers := map[string]background{}
	for _, ring := range [][]string{{"t1", "t2", "t4"}, {"t2", "t1", "t3"}, {"t3", "t2", "t4"}, {"t4", "t1", "t3"}} {
		towers[ring[0]] = launch(t, aimedAt(t, cluster, dir, program, ring...))
	}
	violated := client.Query{Status: "violated"}
	goOn := func() {
		before := len(lines(t, cluster.Client(), violated))
		await.Until(t, "more clashes are reported", func() bool { return len(lines(t, cluster.Client(), violated)) > before+50 })
	}
	// Whichever node the towers use is killed under them.
	for _, node := range cluster.Nodes {
		goOn()
		node.Kill()
		goOn()
		must(t, errors.Join(node.Start(), cluster.WaitReady(patiently(t))))
	}
	tunings := map[string][]tuning{}
	for name, tower := range towers {
		must(t, errors.Join(syscall.Kill(tower.PID(), syscall.SIGTERM), tower.Wait()))
		tunings[name] = readTunings(t, tower.output())
	}

	var sure []clash
	for _, edge := range [][2]string{{"t1", "t2"}, {"t2", "t3"}, {"t3", "t4"}, {"t4", "t1"}} {
		sure = append(sure, sureClashes(tunings, edge)...)
	}
	proven := map[clash]bool{}
	await.Until(t, "every sure clash is reported", func() bool {
		for _, line := range lines(t, cluster.Client(), violated) {
			c, isProven := citedClash(t, line)
			proven[c] = isProven
		}
		for _, c := range sure {
			if _, reported := proven[c]; !reported {
				return false
			}
		}
		return true
	})
	proofs := 0
	for c, isProven := range proven {
		a, b := tunings[c.towers[0]][c.changes[0]-1], tunings[c.towers[1]][c.changes[1]-1]
		if a.channel != b.channel || isProven && max(a.start.least, b.start.least) > min(a.end.most, b.end.most) {
			t.Errorf("%v was reported, proven %v, and was %+v and %+v", c, isProven, a, b)
		}
		if isProven {
			proofs++
		}
	}
	t.Logf("%d sure clashes, %d reported and %d proven", len(sure), len(proven), proofs)
	if len(sure) == 0 || proofs == 0 {
		t.Error("the run showed nothing")
	}
}

func (l library) rustTowerClashesWithC(t *testing.T) {
	needs(t, "rustc")
	cluster, dir := start(t, "[[t1, t2]]"), t.TempDir()
	const flags = ` -L $(pkg-config --variable=libdir skewmon) -C link-arg=-Wl,-rpath,$(pkg-config --variable=libdir skewmon)`
	rust := aimedAt(t, cluster, dir, l.compile(t, "rustc --edition 2021 -D warnings "+towersExample+"/tower.rs"+flags), "t2", "t1")
	input, err := rust.StdinPipe()
	must(t, err)
	towers := []background{launch(t, rust), launch(t, aimedAt(t, cluster, dir, l.compile(t, strictC+towersExample+"/tower.c"+sharedFlags), "t1", "t2"))}
	await.Until(t, "a clash is proven", func() bool {
		for _, v := range verdicts(t, cluster.Client(), client.Query{}) {
			if v.Status == verdict.Violated && v.Proven {
				return true
			}
		}
		return !towers[0].Running() || !towers[1].Running()
	})
	must(t, errors.Join(input.Close(), syscall.Kill(towers[1].PID(), syscall.SIGTERM), towers[0].Wait(), towers[1].Wait()))
}
