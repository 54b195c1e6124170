package node_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

var diskSeeds = flag.Uint64("disk-seeds", 2, "how many stories to play on small disks")

const smallVolumeBytes, noteBytes = 24 << 20, 1000

// diskStory has process a fill a cluster, with b as its neighbour. It counts what that takes by itself.
type diskStory struct {
	*testing.T
	members []*member
	// allowed is what --disk or the volume lets a node keep.
	allowed int
	// taken has the bytes of history up to each of a's events.
	taken  []int
	seqOfB int
	oldest int
}

func newDiskStory(t *testing.T, disk uint64) *diskStory {
	t.Helper()
	s := &diskStory{T: t, members: onVolumes(t, smallVolumeBytes, disk, strings.Replace(oneEdge, "[a, b]", "[a, b], [c, d]", 1)), taken: []int{0}, oldest: 1}
	s.allowed = int(min(disk, smallVolumeBytes))
	return s
}

func (s *diskStory) start() {
	for _, m := range startAll(s.members) {
		await.Until(s.T, "the volumes to be measured", func() bool { return m.metric("skewmon_shard_budget_bytes") < smallVolumeBytes })
	}
}

func (s *diskStory) seq() int { return len(s.taken) - 1 }

func storyLine(process string, seq, ms, channel int, note string) string {
	return fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d,"note":%q}}`+"\n", process, seq, origin+int64(ms)*1e6, channel, note)
}

// ofA returns a's next 100 events, which are 20 ms apart. It is always on channel 1.
func (s *diskStory) ofA() string {
	var b strings.Builder
	for range 100 {
		s.taken = append(s.taken, s.taken[s.seq()]+noteBytes)
		b.WriteString(storyLine("a", s.seq(), 20*s.seq(), 1, strings.Repeat(fmt.Sprint(s.seq()%10), noteBytes)))
	}
	return b.String()
}

func (s *diskStory) ofB(channel int) string {
	s.seqOfB++
	return storyLine("b", s.seqOfB, 20*s.seq(), channel, "")
}

// load saves so many hundredths of what is allowed.
func (s *diskStory) load(percent int) {
	for range s.allowed / 100 * percent / (100 * noteBytes) {
		s.members[0].send(s.ofA() + s.ofB(2))
	}
}

// loadUpTo saves at least one request, and more until the history takes so many hundredths of what is allowed.
// It goes by the nodes' measure, since a slow log may store a request twice.
func (s *diskStory) loadUpTo(percent int) {
	for full := false; !full; {
		s.members[0].send(s.ofA() + s.ofB(2))
		full = slices.ContainsFunc(s.members, func(m *member) bool { return m.metric("skewmon_history_bytes") >= float64(s.allowed/100*percent) })
	}
}

// pause has b stay on a's channel in silence. When it returns, the verdicts take twice what a has sent.
func (s *diskStory) pause() {
	s.members[0].send(s.ofB(1))
	for range s.allowed / 2 / (100 * noteBytes) {
		s.members[0].send(s.ofA())
	}
	s.members[0].send(s.ofB(2))
	after := "/v1/verdicts?status=clear&from=" + time.Unix(0, origin+int64(20*s.seq()+500)*1e6).UTC().Format(time.RFC3339Nano)
	s.members[0].send(s.ofA() + s.ofB(2))
	await.Until(s.T, "the backlog to be judged", func() bool { return strings.Contains(s.read(after), `"status":"clear"`) })
	s.taken[s.seq()] += s.allowed
}

func (s *diskStory) read(path string) (text string) {
	m := s.members[0]
	m.must(func(ctx context.Context) error {
		body, err := m.Open(ctx, "GET", path, nil)
		if err != nil {
			return err
		}
		defer body.Close()
		// The rest may expire during the read.
		first, _ := io.ReadAll(io.LimitReader(body, 4<<10))
		text = string(first)
		return nil
	})
	return text
}

// crowd has another file take most of what is free on some volumes, again and again.
func (s *diskStory) crowd(members []*member) (remove func()) {
	for round := range 15 {
		for _, m := range members {
			free, _, _ := m.disk().Space("")
			if f, err := m.disk().Create(fmt.Sprint("/other/", round)); err == nil {
				_ = f.Allocate(free / 2) // The node may have been quicker.
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	return func() {
		for round := range 15 {
			for _, m := range members {
				_ = m.disk().Remove(fmt.Sprint("/other/", round))
			}
		}
	}
}

// check demands that the flags justify whatever has expired since the last one.
func (s *diskStory) check(after string) {
	s.Helper()
	for _, m := range s.members {
		m.awaitReady()
	}
	m, was := s.members[0], s.oldest
	var first struct{ Seq int }
	if err := json.NewDecoder(strings.NewReader(s.read("/v1/events?process=a&retained=true"))).Decode(&first); err != nil || first.Seq == 0 {
		s.Fatalf("after %s, none of a's events can be read: %v", after, err)
	}
	s.oldest = first.Seq
	all := s.taken[s.seq()]
	// A chunk expires with its first event.
	const chunkEvents = 600
	kept, least := all-s.taken[max(s.oldest-1-chunkEvents, 0)], s.allowed/2/len(m.roster().Shards)
	if s.oldest > was && (all < s.allowed/100*65 || kept < least) {
		s.Fatalf("after %s, %d of %d KiB are kept, where %d are allowed", after, kept>>10, all>>10, s.allowed>>10)
	}
}

func TestOnSmallDisksTheFlagsJustifyEveryExpiry(t *testing.T) {
	t.Parallel()
	for seed := range *diskSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, s := rand.New(rand.NewPCG(seed, 0)), newDiskStory(t, []uint64{6 << 20, 10 << 30}[seed%2])
			s.start()
			type step struct {
				name string
				do   func()
			}
			crowd := step{"other files", func() {
				remove, request := s.crowd(s.members[r.IntN(3):]), s.ofA()+s.ofB(2)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_ = s.members[0].sending(request)(ctx) // It may be refused.
				remove()
				s.members[0].send(request)
			}}
			restart := step{"a restart", func() {
				m := s.members[r.IntN(len(s.members))]
				m.stop()
				m.start()
			}}
			early := []step{crowd, restart}
			// These disks have no hard links, so a split needs room for a copy.
			if s.allowed < smallVolumeBytes {
				early = append(early, step{"a split", func() {
					added := newcomers(t, s.members, 1)[0]
					added.stop()
					added.config.Disk = uint64(s.allowed)
					added.disk().SetCapacity(smallVolumeBytes)
					added.start()
					added.awaitReason("not a member")
					s.members[0].change(node.Change{Add: added.config.Address})
					s.members = append(s.members, added)
					time.Sleep(1200 * time.Millisecond) // The sizes follow within two surveys.
				}})
			}
			s.load(45 + r.IntN(15))
			for _, steps := range [][]step{early, {crowd, restart, {"a pause", s.pause}, {"more events", func() { s.load(20 + r.IntN(60)) }}}} {
				for _, i := range r.Perm(len(steps)) {
					t.Log(steps[i].name)
					steps[i].do()
					s.check(steps[i].name)
				}
			}
			if s.load(5); s.oldest == 1 {
				t.Error("nothing has expired")
			}
		})
	}
}

func TestANodeThatItsOwnHistoryFilledReturnsOnceSomeOfThatExpires(t *testing.T) {
	s := newDiskStory(t, 10<<30)
	small := s.members[2]
	small.disk().SetCapacity(smallVolumeBytes / 3)
	s.start()
	s.load(40)
	small.awaitLog("no space left")
	for _, m := range s.members {
		m.stop()
		m.config.Disk = smallVolumeBytes / 4
	}
	startAll(s.members)
}

func TestNodesWithNoRoomLeftCanStillDelete(t *testing.T) {
	s := newDiskStory(t, 10<<30)
	s.start()
	s.load(40)
	s.crowd(s.members)
	request := s.ofA() + s.ofB(2)
	await.Until(t, "a refusal for the disk", func() bool { return s.members[0].postOnce(request) == api.CodeDiskFull })
	for _, m := range s.members {
		m.stop()
		m.disk().SetCapacity(m.disk().Used())
		m.config.Disk = smallVolumeBytes / 4
	}
	startAll(s.members)[0].send(request)
}

// boundless hides a volume's size, so that a node fills it as earlier releases could.
type boundless struct{ vfs.FS }

func (boundless) Space(string) (free, total int64, _ error) { return 1 << 50, 1 << 50, nil }

func TestVolumesThatABacklogHasAlreadyFilledClearByThemselves(t *testing.T) {
	bug, s := knownbug.Open(t, "full-before-upgrade"), newDiskStory(t, 10<<30)
	for _, m := range s.members {
		m.config.FS = boundless{m.config.FS}
	}
	m := startAll(s.members)[0]
	m.send(s.ofB(1))
	for s.taken[s.seq()] < s.allowed/2 {
		m.send(s.ofA())
	}
	m.send(s.ofB(2))
	m.awaitLog("no space left")
	for _, m := range s.members {
		m.stop()
		m.config.FS = m.config.FS.(boundless).FS
	}
	for _, m := range s.members {
		m.start()
	}
	time.Sleep(5 * time.Second)
	stuck := m.Ready(t.Context())
	for _, m := range s.members {
		m.disk().SetCapacity(2 * smallVolumeBytes)
	}
	if s.load(1); stuck != nil {
		bug.Shows("until the volumes were made larger: %v", stuck)
	}
}
