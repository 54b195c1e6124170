package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/replica"
)

const (
	// beginWait is how long a backup waits for an election, a split or a change of rules to end.
	beginWait = 20 * time.Second
	// A piece is asked for this often, with about retryPause between, before its shard is copied from another replica.
	pieceTries, retryPause = 3, 200 * time.Millisecond
	// shardsAtOnce bounds the memory that checking takes, which is a segment for each.
	shardsAtOnce = 8
	// renewEvery leaves time to pass over a frozen node, which takes up to leaseWait.
	renewEvery, leaseWait = 2 * time.Second, 3 * time.Second
)

// Options adjust Take. Its calls of the functions never overlap, and any may be nil.
type Options struct {
	// Rate is the most bytes a second to read from one node, or 0.
	Rate int64
	// Began is told about how many bytes there are, once the moment is fixed, and Progress of each run of them.
	Began    func(bytes int64)
	Progress func(bytes int)
	// Warn is told why a shard is copied again from another replica.
	Warn func(error)
}

// taking is a backup under way.
type taking struct {
	cluster *client.Client
	dir     string
	plan    Plan

	mu      sync.Mutex
	options Options
	// nextRead is when each node may be read again.
	nextRead map[string]time.Time
}

// Take copies one moment of a cluster into a new or empty folder, which after a failure is empty.
func Take(ctx context.Context, cluster *client.Client, dir string, options Options) (b *Backup, err error) {
	t := &taking{cluster: cluster, dir: dir, options: options, nextRead: map[string]time.Time{}}
	err = FillFolder(dir, unfinishedName, func() (err error) {
		if err := t.begin(ctx); err != nil {
			return err
		}
		defer t.keepLease(ctx)()
		b, err = t.copyAll(ctx)
		return err
	})
	return b, err
}

func (t *taking) begin(ctx context.Context) error {
	for began := time.Now(); ; {
		err := t.cluster.Call(ctx, http.MethodPost, Path, nil, &t.plan)
		refusal, refused := errors.AsType[*api.Error](err)
		if refused && refusal.Code == api.CodeNotFound {
			return fmt.Errorf("the cluster's release has no online backups: %w", err)
		}
		// The pause is random so that two backups do not keep spoiling each other's moment.
		if !refused || client.Final(err) || time.Since(began) > beginWait || !ctxtime.Sleep(ctx, rand.N(2*retryPause)) {
			return err
		}
	}
}

// keepLease renews it until end is called.
func (t *taking) keepLease(ctx context.Context) (end func()) {
	ctx, stop := context.WithCancel(ctx)
	tell := func(ctx context.Context, method string) {
		ctx, cancel := context.WithTimeout(ctx, leaseWait)
		defer cancel()
		_ = t.cluster.Call(ctx, method, pathOf(t.plan.ID), nil, nil) // If it lapses too soon, a read says so.
	}
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for ctxtime.Sleep(ctx, renewEvery) {
			tell(ctx, http.MethodPut)
		}
	})
	return func() {
		stop()
		renewing.Wait()
		tell(context.WithoutCancel(ctx), http.MethodDelete)
	}
}

func (t *taking) copyAll(ctx context.Context) (*Backup, error) {
	if t.plan.Protocol > transport.Version {
		return nil, fmt.Errorf("the cluster runs a later release, %s, whose files this one cannot check", t.plan.Release)
	}
	bytes := t.plan.chooseSources()
	if err := CheckRoom(t.dir, bytes); err != nil {
		return nil, err
	}
	report(t, t.options.Began, bytes)
	b := &Backup{Moment: t.plan.Moment, Shards: make([]Shard, len(t.plan.Shards)), dir: t.dir}
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(shardsAtOnce)
	for shard := range b.Shards {
		shards.Go(func() (err error) {
			b.Shards[shard], err = t.copyShard(ctx, shard)
			return err
		})
	}
	if err := shards.Wait(); err != nil {
		return nil, err
	}
	return b, b.save()
}

// chooseSources puts each shard's in the order to try them, and returns the size of the first ones.
// Those are followers, since every commit waits for the leader, and are spread over the nodes.
func (p *Plan) chooseSources() (bytes int64) {
	load := map[string]int64{}
	for _, offer := range p.Shards {
		slices.SortStableFunc(offer.Sources, func(a, b Source) int {
			return cmp.Or(cmp.Compare(varint.Bit(a.Leads, 1), varint.Bit(b.Leads, 1)), cmp.Compare(load[a.Node], load[b.Node]))
		})
		first := offer.Sources[0]
		load[first.Node] += first.bytes()
		bytes += first.bytes()
	}
	return bytes
}

func report[T any](t *taking, to func(T), news T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if to != nil {
		to(news)
	}
}

func (t *taking) copyShard(ctx context.Context, shard int) (Shard, error) {
	var failures error
	offer, furthest := t.plan.Shards[shard], 0
	for i, source := range offer.Sources {
		copied := 0
		files, err := t.copySource(ctx, shard, source, func(bytes int) {
			copied += bytes
			report(t, t.options.Progress, max(copied-furthest, 0))
			furthest = max(furthest, copied)
		})
		// No other replica would help with a fault of this machine's disk.
		if err == nil || ctx.Err() != nil || errors.As(err, new(*fs.PathError)) {
			return Shard{offer.Last, files}, cmp.Or(context.Cause(ctx), err)
		}
		err = fmt.Errorf("shard %d cannot be copied from %s: %w", shard, source.Node, err)
		failures = errors.Join(failures, err)
		if i < len(offer.Sources)-1 {
			report(t, t.options.Warn, err)
		}
	}
	return Shard{}, failures
}

func (t *taking) copySource(ctx context.Context, shard int, source Source, progress func(int)) (files []File, _ error) {
	dir, buffer := shardDir(t.dir, shard), make([]byte, maxPiece)
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	for _, part := range source.Parts {
		sum, err := writeFile(path.Join(dir, path.Clean("/"+part.Name)), part.Size, buffer, func(piece []byte, offset int64) error {
			err := t.fetch(ctx, Piece{t.plan.ID, shard, source.Node, part.Name, offset, int64(len(piece))}, piece)
			if err == nil {
				progress(len(piece))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		files = append(files, File{part, sum})
	}
	if err := replica.CheckCopy(disk, dir, t.plan.Shards[shard].Last); err != nil {
		return nil, err
	}
	return addUnlisted(files, os.DirFS(dir))
}

// addUnlisted adds the indexes that checking has written.
func addUnlisted(files []File, dir fs.FS) ([]File, error) {
	err := fs.WalkDir(dir, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || slices.ContainsFunc(files, func(f File) bool { return f.Name == name }) {
			return err
		}
		data, err := fs.ReadFile(dir, name)
		files = append(files, File{replica.Part{Name: name, Size: int64(len(data))}, varint.Sum(0, data)})
		return err
	})
	return files, err
}

func (t *taking) fetch(ctx context.Context, p Piece, into []byte) (err error) {
	pause := t.reserve(p)
	for range pieceTries {
		if !ctxtime.Sleep(ctx, pause) {
			return ctx.Err()
		}
		err, pause = t.cluster.Fill(ctx, p.Node, p.Path(), into), retryPause
		if err == nil || client.Final(err) {
			break
		}
	}
	return err
}

// reserve returns how long a read must wait to keep to the Rate.
func (t *taking) reserve(p Piece) time.Duration {
	if t.options.Rate == 0 {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	wait := max(time.Until(t.nextRead[p.Node]), 0)
	t.nextRead[p.Node] = time.Now().Add(wait + time.Duration(p.Size)*time.Second/time.Duration(t.options.Rate))
	return wait
}
