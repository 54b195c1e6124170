package node_test

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const podPairs = "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [pod-*], when: a.channel == b.channel}]}"

// podsOf returns names that a pattern covers, and whose home is the given one of two shards.
func podsOf(t *testing.T, shard, count int) (names []string) {
	homes := placement.NewPlan(parseRules(t, podPairs), 2)
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprint("pod-", i); homes.Home(name) == shard {
			names = append(names, name)
		}
	}
	return names
}

// archive keeps the files of one shard of a lone node. The result puts them back.
func (m *member) archive(shard int) (restore func()) {
	disk, files := m.config.FS.(*vfs.Mem), map[string][]byte{}
	must := func(err error) {
		if err != nil {
			m.t.Fatal(err)
		}
	}
	whileStopped := func(each func(name string), then func()) {
		m.stop()
		for _, name := range disk.Names() {
			if strings.Contains(name, path.Join(m.config.Dir, fmt.Sprint("shard-", shard))+"/") {
				each(name)
			}
		}
		then()
		startAll([]*member{m})
	}
	whileStopped(func(name string) {
		data, err := vfs.ReadFile(disk, name)
		must(err)
		files[name] = data
	}, func() {})
	return func() {
		whileStopped(func(name string) { must(disk.Remove(name)) }, func() {
			for name, data := range files {
				must(vfs.WriteFile(disk, name, data))
			}
		})
	}
}

func TestARunThatOnlyACopyRemembersCanBeRetired(t *testing.T) {
	t.Parallel()
	m, gone, live := startAll(plan(t, 1, 2, podPairs))[0], podsOf(t, 0, 2), podsOf(t, 1, 1)[0]
	m.send(line(gone[0], 1, 1))
	restore := m.archive(0)
	m.send(strings.Replace(line(gone[0], 1, 1), `"seq"`, `"incarnation":2,"seq"`, 1) + line(gone[1], 1, 2) + lines(live, 1, 5))
	m.verdicts(client.Query{})
	restore()
	for _, process := range gone {
		m.must(func(ctx context.Context) error {
			body, err := m.Open(ctx, "POST", node.RetirePath, fmt.Appendf(nil, `{"process":%q}`, process))
			if err == nil {
				err = body.Close()
			}
			return err
		})
	}
	await.Until(t, "the retired not to be waited for", func() bool {
		status, err := m.Status(t.Context(), 10)
		return err == nil && !slices.ContainsFunc(status.Waiting, func(w api.Wait) bool { return w.Process != live })
	})
}

func TestShardsRestoredFromEitherSideOfChangesComeToTheSameRules(t *testing.T) {
	t.Parallel()
	for older, pair := range pairsByShard(t) {
		m := startAll(plan(t, 1, 2, forbidding(1)))[0]
		m.send(tuned(pair, 1, 0, 0))
		restore := m.archive(older)
		m.changeRules(forbidding(2), origin+5e9+5e8)
		m.changeRules(forbidding(3), origin+10e9+5e8)
		restore()
		await.Until(t, "the node to know the newest rules", func() bool { return m.metric("skewmon_rules_version") == 3 })
		m.send(tuned(pair, 3, 1, 2, 0, 0, 1, 2, 3, 0, 0, 2, 3, 0, 0))
		m.expectViolatedAt(pair, 3, 8, 13)
		if made := m.changeRules(forbidding(4), 0); made.Version != 4 {
			t.Errorf("the next version is %d", made.Version)
		}
	}
}
