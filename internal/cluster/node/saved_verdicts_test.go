package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

const sameChannel, otherChannel = "a.channel == b.channel", "a.channel != b.channel"

func (m *member) checkpointName() string { return path.Join(m.config.Dir, "shard-0", "checkpoint") }

func (m *member) lacksReplica() bool {
	names, _ := m.config.FS.List(path.Dir(m.checkpointName()))
	return len(names) == 0
}

// withRulesInCheckpoints returns stopped members, which will save no later checkpoint on these disks.
func withRulesInCheckpoints(t *testing.T, nodes int) []*member {
	t.Helper()
	members := plan(t, nodes, 1, ring(3))
	for _, m := range members {
		m.config.Retain = time.Second // which brings a checkpoint soon
	}
	for _, m := range startAll(members) {
		await.Until(t, "a checkpoint with the rules", func() bool {
			saved, _ := vfs.ReadSealed(m.config.FS, m.checkpointName())
			return bytes.Contains(saved, []byte(sameChannel)) || m.lacksReplica()
		})
	}
	for _, m := range members {
		m.stop()
		m.config.Retain = 0
		m.config.FS.(*vfs.Mem).SetFault(func(op, name string) error {
			if op == "create" && strings.HasPrefix(name, m.checkpointName()) {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	return members
}

// negateRule gives a stopped member another judge, which agrees with the right one until there is something to judge.
func (m *member) negateRule() {
	m.t.Helper()
	m.alterRule(otherChannel)
}

func (m *member) alterRule(when string) {
	m.t.Helper()
	saved, err := vfs.ReadSealed(m.config.FS, m.checkpointName())
	if err == nil {
		changed := path.Join(m.config.Dir, "shard-0", "changed")
		err = vfs.WriteFile(m.config.FS, changed, vfs.Seal(bytes.ReplaceAll(saved, []byte(sameChannel), []byte(when))))
		err = errors.Join(err, m.config.FS.Rename(changed, m.checkpointName()))
	}
	if err != nil {
		m.t.Fatal(err)
	}
}

func TestAReplicaThatGoesWrongWhileItRunsGivesOutNoWrongVerdict(t *testing.T) {
	t.Parallel()
	for name, leads := range map[string]bool{"a follower": false, "the leader": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := withRulesInCheckpoints(t, 3)
			// The first address has the lowest ID, and wins an election among equals.
			slices.SortFunc(members, func(a, b *member) int { return strings.Compare(a.config.Address, b.config.Address) })
			odd := members[0]
			odd.negateRule()
			startAll(members)
			await.Until(t, "the lead to be where it is wanted", func() bool {
				leader := leaderOf(members)
				if (leader == odd) == leads {
					return true
				}
				leader.stop()
				leaderOf(slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m == leader }))
				startAll([]*member{leader})
				return false
			})
			followers := []func() []verdict.Verdict{follow(t, addresses(members[:1]), client.Query{}), follow(t, addresses(members[1:2]), client.Query{})}
			members[1].send(line("t0", 1, 1) + line("t1", 1, 2) + line("t0", 2, 1) + line("t1", 2, 2) + line("t0", 3, 7) + line("t1", 3, 7) + line("t0", 4, 7) + line("t1", 4, 7))
			for _, followed := range followers {
				await.Until(t, "a violation", func() bool { return len(followed()) > 0 })
				if got := followed()[0]; got.From != origin+3e9 {
					t.Errorf("a follower got %+v, though the channels are the same only from the third second", got)
				}
			}
			odd.awaitLog("so it is copying theirs")
		})
	}
}

func leaderOf(members []*member) (leader *member) {
	await.Until(members[0].t, "a leader", func() bool {
		return slices.ContainsFunc(members, func(m *member) bool {
			leader = m
			return m.metric("skewmon_shard_leader{") > 0
		})
	})
	return leader
}

func TestWhatWasReadBeforeAPowerCutIsInTwoLogsAndOutlivesItsJudge(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			members := startAll(withRulesInCheckpoints(t, nodes))
			read := readUntilPowerCut(members, 100)
			var want []string
			for _, line := range read {
				v, _, _ := jsonl.ParseVerdict([]byte(line))
				want = append(want, outline(v))
			}
			holders := 0
			for _, m := range members {
				if logged := m.loggedVerdicts(); len(logged) >= len(want) && slices.Equal(logged[:len(want)], want) {
					holders++
				}
				m.negateRule()
			}
			if holders <= nodes/2 {
				t.Errorf("%d logs hold the verdicts that were read", holders)
			}
			for _, m := range startAll(members) {
				m.awaitLog("finds other verdicts than the saved ones")
				var again []string
				m.must(func(ctx context.Context) error {
					again = nil
					return m.Verdicts(ctx, client.Query{Status: "all"}, func(line []byte) error {
						again = append(again, string(line))
						return nil
					})
				})
				if len(again) < len(read) || !slices.Equal(again[:len(read)], read) {
					t.Errorf("%s serves\n%v\nand not\n%v", m.config.Address, again, read)
				}
			}
		})
	}
}

// readUntilPowerCut sends events, and cuts the power of all members as soon as so many verdicts have been read.
func readUntilPowerCut(members []*member, count int) (read []string) {
	t, errCut := members[0].t, errors.New("the power is cut")
	ctx, stop := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		for seq := 1; ctx.Err() == nil; {
			if members[0].sending(line("t0", seq, seq)+line("t1", seq, seq|1)+line("t2", seq, seq|3))(ctx) == nil {
				seq++
			}
		}
	})
	var disks []*vfs.Mem
	err := members[len(members)-1].Verdicts(ctx, client.Query{Status: "all", Follow: true}, func(line []byte) error {
		read = append(read, string(line))
		if len(read) < count {
			return nil
		}
		for _, m := range members {
			disks = append(disks, m.config.FS.(*vfs.Mem).Crash())
		}
		return errCut
	})
	stop()
	sending.Wait()
	if !errors.Is(err, errCut) {
		t.Fatal(err)
	}
	for i, m := range members {
		m.stop()
		m.config.FS = disks[i]
	}
	return read
}

func outline(v *verdict.Verdict) string {
	return fmt.Sprint(v.Rule, v.Processes, v.Status, v.From, v.To, v.Proven)
}

// loggedVerdicts reads a stopped member's batches, with no judge and no checkpoint.
func (m *member) loggedVerdicts() (all []string) {
	m.t.Helper()
	must := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			m.t.Fatal(err)
		}
	}
	log, err := wal.Open(m.config.FS, path.Join(m.config.Dir, "shard-0", "log"), wal.Options{})
	must(err)
	first, last := log.Bounds()
	var entries []wal.Entry
	for next := first; next <= last; next = first + uint64(len(entries)) {
		some, err := log.Entries(next, last+1, math.MaxInt32)
		must(err)
		entries = append(entries, some...)
	}
	var verdicts verdictlog.Log
	empty := replica.Store{FS: vfs.NewMem(1)}
	blocks, blocksErr := spool.Open(empty, "blocks", nil)
	names, namesErr := spool.Open(empty, "names", nil)
	must(log.Close(), blocksErr, namesErr, verdicts.Open(blocks, names, new(varint.Reader)))
	for _, e := range entries {
		var d entry.Decoder
		if d.Open(e.Data) != nil {
			continue // It is Raft's own.
		}
		if v, ok := d.Next().(*entry.Verdicts); ok && v.After == verdicts.Released() {
			must(verdicts.Overwrite(verdictlog.Stretch{After: v.After, Last: v.Last, Data: v.Data}, v.After))
			verdicts.Release(v.Last)
		}
	}
	for r, more := verdicts.NewReader(0, nil, nil), true; more; {
		more, err = r.Read(func(v *verdict.Verdict) { all = append(all, outline(v)) })
		must(err)
	}
	return all
}
