package verify

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/testbed/verify/faultydisk"
)

// setDisks puts nodes' disks in a condition at once, and sums the effects.
func (in *injection) setDisks(c faultydisk.Condition, nodes ...int) (operations, lostBytes int64, err error) {
	ctx, cancel := context.WithTimeout(in.ctx, recoveryLimit)
	defer cancel()
	var all errgroup.Group
	var affected, lost atomic.Int64
	for _, node := range nodes {
		all.Go(func() error {
			effect, err := faultydisk.Set(ctx, in.diskPorts[node%len(in.diskPorts)], c)
			affected.Add(effect.Operations)
			lost.Add(effect.LostBytes)
			return err
		})
	}
	err = all.Wait()
	return affected.Load(), lost.Load(), err
}

func (in *injection) allNodes() []int {
	var nodes []int
	for node := range in.addresses {
		nodes = append(nodes, node)
	}
	return nodes
}

func (in *injection) troubleDisks(what string, c faultydisk.Condition, nodes ...int) (string, error) {
	_, _, err := in.setDisks(c, nodes...)
	in.hold()
	operations, _, mendErr := in.setDisks(faultydisk.Condition{}, nodes...)
	if err = errors.Join(err, mendErr); err == nil && operations == 0 {
		err = errors.New("no operation was " + what)
	}
	return fmt.Sprintf("%d operations of nodes %v were %s", operations, nodes, what), err
}

func (in *injection) slowDisk() (string, error) {
	return in.troubleDisks(fmt.Sprint("delayed by ", in.By), faultydisk.Condition{SyncDelay: time.Duration(in.By)}, in.victim())
}

func (in *injection) fullDisk() (string, error) {
	return in.troubleDisks("refused for lack of space", faultydisk.Condition{Full: true}, in.victim())
}

func (in *injection) twoFullDisks() (string, error) {
	defer in.timeline.begin(unreachable, everyone)()
	node := in.victim()
	return in.troubleDisks("refused for lack of space", faultydisk.Condition{Full: true}, node, (node+1)%len(in.addresses))
}

// cutPower kills nodes and drops what they had not synced. Their syncs are
// slowed just before, so that there is something to drop.
func (in *injection) cutPower(nodes ...int) (string, error) {
	const lastSync = 100 * time.Millisecond
	_, _, slowErr := in.setDisks(faultydisk.Condition{SyncDelay: lastSync}, nodes...)
	ctxtime.Sleep(in.ctx, lastSync/2)
	_, lost, err := in.setDisks(faultydisk.Condition{PowerCut: true}, nodes...)
	for _, node := range nodes {
		err = errors.Join(err, in.down(node, (*local.Node).Kill))
	}
	return fmt.Sprintf("nodes %v lost power and %d unsynced bytes", nodes, lost), errors.Join(slowErr, err)
}

func (in *injection) powerCycle(nodes ...int) (string, error) {
	effect, err := in.cutPower(nodes...)
	in.hold()
	for _, node := range nodes {
		err = errors.Join(err, in.revive(node))
	}
	return effect, err
}

func (in *injection) powerLoss() (string, error) { return in.powerCycle(in.victim()) }

func (in *injection) blackout() (string, error) {
	defer in.timeline.begin(unreachable, everyone)()
	return in.powerCycle(in.allNodes()...)
}

// damage leaves a node down, with something wrong with its disk.
type damage func(node int) (effect string, err error)

func (in *injection) damaged(node int, harm damage) (string, error) {
	effect, err := harm(node)
	in.hold()
	return effect, errors.Join(err, in.revive(node))
}

func (in *injection) wipe() (string, error)        { return in.damaged(in.victim(), in.erase) }
func (in *injection) corruptDisk() (string, error) { return in.damaged(in.victim(), in.flipBits) }

func (in *injection) oldDisk() (string, error) {
	node := in.victim()
	restore, err := in.backUp(node)
	if err != nil {
		return "", err
	}
	return in.damaged(node, restore)
}

func (in *injection) erase(node int) (string, error) {
	err := in.down(node, (*local.Node).Kill)
	files, size := dataFiles(in.node(node).Dir)
	if len(files) == 0 {
		err = errors.Join(err, errors.New("the node had no files"))
	}
	return fmt.Sprintf("node %d lost all its %d bytes", node, size), errors.Join(err, in.node(node).Wipe())
}

// backUp copies a node's folder, lets the node move on, and returns what puts the copy back.
func (in *injection) backUp(node int) (damage, error) {
	n := in.node(node)
	backup := n.Dir + ".old"
	n.Kill()
	taken := time.Now()
	if err := errors.Join(os.CopyFS(backup, os.DirFS(n.Dir)), in.revive(node)); err != nil {
		return nil, err
	}
	if !waitFor(in.ctx, recoveryLimit, func() bool { return in.ready(in.ctx, node) }) {
		return nil, errors.Join(errors.New("the node did not return after its backup"), os.RemoveAll(backup))
	}
	return func(node int) (string, error) {
		_, err := in.erase(node)
		return fmt.Sprintf("node %d went back to its disk of %v before", node, time.Since(taken).Round(ms)), errors.Join(err, os.Rename(backup, n.Dir))
	}, nil
}

func dataFiles(dir string) (paths []string, size int64) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error { // A file that vanishes is left out.
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				paths, size = append(paths, path), size+info.Size()
			}
		}
		return nil
	})
	return paths, size
}

// flipBits damages one byte in each of a few files, within what was written.
func (in *injection) flipBits(node int) (string, error) {
	if err := in.down(node, (*local.Node).Kill); err != nil {
		return "", err
	}
	random := rand.New(rand.NewPCG(in.config.Seed, uint64(in.Hold)))
	paths, _ := dataFiles(in.node(node).Dir)
	random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	var flipped []string
	for _, path := range paths[:min(len(paths), 1+random.IntN(4))] {
		data, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		written := len(data)
		for written > 1 && data[written-1] == 0 {
			written--
		}
		at := random.IntN(written)
		data[at] ^= 1 << random.IntN(8)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			return "", err
		}
		flipped = append(flipped, fmt.Sprintf("%s at %d", filepath.Base(path), at))
	}
	if len(flipped) == 0 {
		return "", errors.New("the node had no files")
	}
	return fmt.Sprintf("node %d had a bit flipped in %v", node, flipped), nil
}

func (in *injection) wipeWhileLagging() (string, error) {
	return in.whileLagging(in.victim(), in.erase)
}

func (in *injection) powerLossWhileLagging() (string, error) {
	return in.whileLagging(in.victim(), func(node int) (string, error) { return in.cutPower(node) })
}

func (in *injection) oldWhileLagging() (string, error) {
	node := in.victim()
	restore, err := in.backUp(node)
	if err != nil {
		return "", err
	}
	return in.whileLagging(node, restore)
}

// whileLagging sets the trap in which Raft forgets: events are saved on two
// nodes while the third is cut off; then one of the two is damaged and the other
// stops. The two that remain must not form a quorum without those events.
func (in *injection) whileLagging(node int, harm damage) (string, error) {
	witness, lagger := (node+1)%3, (node+2)%3
	_, mend := sever(in.around(lagger))
	defer mend()
	before := in.checker.acknowledged()
	if !waitFor(in.ctx, confirmLimit, func() bool {
		return !in.ready(in.ctx, lagger) && in.checker.acknowledged() > before+uint64(in.config.Rate)*uint64(in.config.Towers)/2
	}) {
		return "", errors.New("nothing was saved while one node lagged")
	}
	defer in.timeline.begin(unreachable, everyone)()
	effect, err := harm(node)
	err = errors.Join(err, in.node(witness).Freeze())
	// What the witness had sent must not reach the lagger after all.
	ctxtime.Sleep(in.ctx, pollEvery)
	mend()
	err = errors.Join(err, in.revive(node))
	in.hold()
	// Whether they wait or not, they must show all that was acknowledged if they answer.
	serving := slices.ContainsFunc([]int{node, lagger}, func(n int) bool { return in.ready(in.ctx, n) })
	if in.findings.checked(P8, 1); serving {
		in.readStreams(in.ctx, episodeReads)
	}
	effect += fmt.Sprintf(" while node %d lagged and node %d was frozen; the two served: %t", lagger, witness, serving)
	return effect, errors.Join(err, in.node(witness).Thaw())
}
