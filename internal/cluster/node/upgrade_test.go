package node_test

import (
	"archive/zip"
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// killedCluster is an archive of a cluster that was killed on an earlier release. The
// script beside the archives says what it holds.
type killedCluster struct {
	t       *testing.T
	archive fs.FS
	members []*member
}

func openKilled(t *testing.T, name string) *killedCluster {
	t.Helper()
	archive, err := zip.OpenReader("../../store/shard/testdata/" + name + ".zip")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = archive.Close() })
	c := &killedCluster{t: t, archive: archive}
	// The nodes keep the addresses that name them, and are reached on free ports.
	ports := map[string]string{}
	folders, _ := fs.Glob(archive, "node-*")
	for _, folder := range folders {
		m := newMember(t, node.Config{AnyHost: true, DialVia: ports})
		c.unpack(folder, m)
		roster, err := vfs.ReadSealed(vfs.OS{}, path.Join(m.config.Dir, "roster"))
		if err != nil {
			t.Fatal(err)
		}
		name, _, _ := strings.Cut(string(roster), "\n")
		ports[name], m.config.Address, c.members = m.config.Address, name, append(c.members, m)
	}
	for _, m := range c.members {
		m.config.Peers = addresses(c.members)
	}
	return c
}

func (c *killedCluster) file(name string) string {
	c.t.Helper()
	content, err := fs.ReadFile(c.archive, name)
	if err != nil {
		c.t.Fatal(err)
	}
	return string(content)
}

// unpack gives a member a new folder.
func (c *killedCluster) unpack(folder string, m *member) {
	c.t.Helper()
	m.config.FS, m.config.Dir, m.bridged = vfs.OS{}, c.t.TempDir(), true
	files, err := fs.Sub(c.archive, folder)
	if err == nil {
		err = os.CopyFS(m.config.Dir, files)
	}
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { m.stop() }) // before the folder is deleted
}

// given is a verdict as any release wrote it.
type given struct {
	Rule, Status, Certainty, Basis, Reason, From, To, Epsilon, Cursor string
	Processes                                                         []string
	Intervals                                                         []struct {
		Process, Start, End string
		Seq                 uint64
		State               map[string]int
	}
}

func parseGiven(t *testing.T, lines string) (all []given) {
	t.Helper()
	for line := range strings.Lines(lines) {
		var v given
		if err := json.Unmarshal([]byte(line), &v); err != nil {
			t.Fatal(err)
		}
		all = append(all, v)
	}
	return all
}

func (m *member) given(after string) []given {
	m.t.Helper()
	var lines strings.Builder
	m.must(func(ctx context.Context) error {
		lines.Reset()
		return m.Verdicts(ctx, client.Query{After: after, Status: "all"}, func(line []byte) error {
			_, err := fmt.Fprintln(&lines, strings.TrimSpace(string(line)))
			return err
		})
	})
	return parseGiven(m.t, lines.String())
}

// byPlace keys verdicts by their shard and ordinal. The rest of a cursor depends on
// how the shards' verdicts were interleaved.
func byPlace(verdicts []given) map[string]string {
	places := map[string]string{}
	for _, v := range verdicts {
		shard := 0
		if before, _, marked := strings.Cut(v.Cursor, "_"); marked {
			shard = strings.Count(before, ".")
		}
		parts := strings.Split(strings.Replace(v.Cursor, "_", ".", 1), ".")
		v.Cursor = ""
		places[fmt.Sprint(parts[0], " shard ", shard, " verdict ", parts[1+shard])] = fmt.Sprint(v)
	}
	return places
}

// pairsViolated names the violations of the pair rules that were in force throughout.
func pairsViolated(verdicts []given, skip string) (names []string) {
	for _, v := range verdicts {
		rule, _, _ := strings.Cut(v.Rule, "/via/")
		if v.Status == "violated" && (rule == "shared" || rule == "zero") && !slices.Contains(v.Processes, skip) {
			a, b := fmt.Sprint(v.Intervals[0].Process, "#", v.Intervals[0].Seq), fmt.Sprint(v.Intervals[1].Process, "#", v.Intervals[1].Seq)
			names = append(names, rule+" "+min(a, b)+" "+max(a, b))
		}
	}
	slices.Sort(names)
	return names
}

// checkVerdictsKept compares what each node serves with what the release had served.
func (c *killedCluster) checkVerdictsKept(expiring bool) {
	t := c.t
	published := byPlace(parseGiven(t, c.file("published.jsonl")))
	for _, m := range c.members {
		kept, same := byPlace(m.given("")), 0
		for place, v := range published {
			if kept[place] == v {
				same++
			} else if kept[place] != "" || !expiring {
				t.Fatalf("%s was\n%s\nand is now\n%s", place, v, kept[place])
			}
		}
		if same < 200 {
			t.Fatalf("only %d of %d verdicts are kept", same, len(published))
		}
	}
}

// checkKept compares the rules and the events too.
func (c *killedCluster) checkKept(expiring bool) {
	t := c.t
	c.checkVerdictsKept(expiring)
	var want, got struct {
		Version      int
		From, Source string
	}
	for _, m := range c.members {
		body, err := m.Open(t.Context(), "GET", "/v1/rules", nil)
		if err != nil {
			t.Fatal(err)
		}
		err = errors.Join(json.NewDecoder(body).Decode(&got), json.Unmarshal([]byte(c.file("rules.json")), &want), body.Close())
		if err != nil || got != want {
			t.Fatalf("the rules are %+v, %v; want %+v", got, err, want)
		}
	}
	for _, process := range []string{"t0", "t3", "t5", "y"} {
		if !expiring {
			got, want := eventsOf(t, c.members[0].events(process), process), eventsOf(t, c.file("before.jsonl"), process)
			if !slices.Equal(got, want) {
				t.Fatalf("%s has the events\n%v\nwant\n%v", process, got, want)
			}
		}
	}
}

func eventsOf(t *testing.T, lines, process string) (events []string) {
	t.Helper()
	for line := range strings.Lines(lines) {
		var e struct {
			Process  string
			Seq      uint64
			State    map[string]int
			Received []struct{ Seq uint64 }
		}
		if err := json.Unmarshal([]byte(line), &e); err != nil {
			t.Fatal(err)
		}
		if e.Process == process {
			events = append(events, fmt.Sprint(e))
		}
	}
	return events
}

// checkCarriesOn sends the remaining events. A subscriber that resumes from its last
// cursor must end up with every violation once.
func (c *killedCluster) checkCarriesOn(expiring bool) {
	t, skip := c.t, ""
	if expiring {
		skip = "x" // One of its violations waits for a relay, and is past retention.
	}
	published := parseGiven(t, c.file("published.jsonl"))
	want := pairsViolated(parseGiven(t, c.file("violations.jsonl")), skip)
	c.members[1].send(c.file("after.jsonl"))
	var got []string
	defer func() {
		if t.Failed() {
			t.Logf("the violations are\n%v\nwant\n%v", got, want)
		}
	}()
	await.Until(t, "every violation", func() bool {
		got = pairsViolated(append(c.members[2].given(published[len(published)-1].Cursor), published...), skip)
		return len(got) >= len(want)
	})
	if !slices.Equal(got, want) {
		t.Fatal("violations were lost or repeated")
	}
	await.Until(t, "all nodes to give the same verdicts", func() bool {
		first := byPlace(c.members[0].given(""))
		return maps.Equal(first, byPlace(c.members[1].given(""))) && maps.Equal(first, byPlace(c.members[2].given("")))
	})
}

// checkEmptiedNodeCopies gives the node no bridge. It cannot replay the log, which still begins with old entries.
func (c *killedCluster) checkEmptiedNodeCopies() {
	m := c.members[0]
	await.Until(c.t, "the shards to settle", func() bool { return new(m.roster()).Moving() == 0 })
	m.empty()
	m.bridged = false
	startAll([]*member{m})
}

// checkBackupRestores restores into a lone node with no bridge.
func (c *killedCluster) checkBackupRestores() {
	want := byPlace(c.members[0].given(""))
	source := clientOf(c.members)
	source.SetDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, c.members[0].config.DialVia[address])
	})
	m := startAll(restored(c.t, takeBackup(c.t, source, backup.Options{}), 1))[0]
	got := slices.Collect(maps.Values(byPlace(m.given(""))))
	for place, v := range want {
		if !slices.Contains(got, v) {
			c.t.Fatalf("the restored cluster lacks %s: %s", place, v)
		}
	}
}

func TestAClusterKilledOnAnEarlierReleaseCarriesOn(t *testing.T) {
	for _, name := range []string{
		"first/one-shard", "first/three-shards", "first/expiring", "second/one-shard", "second/three-shards", "second/expiring", "second/splitting",
		"third/one-shard", "third/three-shards", "third/expiring", "third/splitting",
		"fourth/one-shard", "fourth/three-shards", "fourth/expiring", "fourth/splitting",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := openKilled(t, name)
			startAll(c.members)
			expiring := path.Base(name) == "expiring"
			c.checkKept(expiring)
			c.checkEmptiedNodeCopies()
			c.checkKept(expiring)
			c.checkCarriesOn(expiring)
			c.checkBackupRestores()
		})
	}
}

func TestAnUpgradeSurvivesKills(t *testing.T) {
	for _, name := range []string{"first/three-shards", "second/splitting", "third/splitting", "fourth/splitting"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			openKilled(t, name).upgradeAmidKills()
		})
	}
}

func (c *killedCluster) upgradeAmidKills() {
	// These stand for the nodes' own folders. The bridge may wait for an operator if copies are killed as they become ready.
	for _, m := range c.members {
		births, _ := filepath.Glob(filepath.Join(m.config.Dir, "shard-*", "birth"))
		for _, file := range births {
			if err := os.Remove(file); err != nil {
				c.t.Fatal(err)
			}
		}
	}
	// The kills fall during the replay, and on both sides of the handover and of the bridge's end.
	for wait := time.Millisecond; wait < 2*time.Second; wait *= 2 {
		for _, m := range c.members {
			m.start()
		}
		time.Sleep(wait)
		for _, m := range c.members {
			m.killBridge()
		}
	}
	startAll(c.members)
	c.checkKept(false)
	c.checkCarriesOn(false)
}

func TestNodesOfDifferentReleasesSayWhyTheyRefuseEachOther(t *testing.T) {
	t.Parallel()
	c := openKilled(t, "first/one-shard")
	upgraded, ports := c.members[0], c.members[0].config.DialVia
	old, err := listen(ports[c.members[1].config.Address])
	if err != nil {
		t.Fatal(err)
	}
	defer old.Close()
	go func() {
		for conn, err := old.Accept(); err == nil; conn, err = old.Accept() {
			_, _ = bufio.NewReader(conn).ReadString('\n')
			_, _ = fmt.Fprintln(conn, `{"refusal":"this node speaks peer protocol 4, not 5"}`)
			_ = conn.Close()
		}
	}()
	upgraded.start()
	upgraded.awaitReason("speaks peer protocol 4")

	conn, err := net.Dial("tcp", ports[upgraded.config.Address])
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = fmt.Fprintf(conn, "\xe1"+`{"version":4,"to":%q,"service":"raft"}`+"\n", upgraded.config.Address)
	if answer, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(answer, "must run the same release") {
		t.Errorf("the first release's greeting gets %q, %v", answer, err)
	}
}

func TestNoShardRunsUntilEveryNodeHasTheNewRelease(t *testing.T) {
	t.Parallel()
	c := openKilled(t, "second/splitting")
	for _, m := range c.members[:3] {
		m.start()
	}
	for _, m := range c.members[:3] {
		m.staysOut("waiting for every node to run this release")
	}
	stopAll(c.members[:3])
	startAll(c.members)
	c.checkKept(false)
}
