package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

// Each HTTP sender posts a range of the towers, one request at a time.
const (
	httpSenders = 12
	httpBody    = 512 << 10
	// checkViolated is the exit status of a check that found violations.
	checkViolated = 1
)

// measureHTTP posts a trace as fast as the cluster saves it.
func measureHTTP(ctx context.Context, p *plan, dir string, cores *Cores, result *Result) error {
	t, err := newTrace(p)
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(dir, "bodies.jsonl"))
	if err != nil {
		return err
	}
	defer file.Close()
	// One core makes the text no faster than a cluster takes it, so that is done first.
	bodies, err := t.saveBodies(file)
	if err != nil {
		return err
	}
	n, err := p.startNodes(ctx, dir, cores, result)
	if err != nil {
		return err
	}
	defer n.close()
	m, began := startMeter(ctx, sampleEvery, n.probes()), time.Now()
	profiled := n.profileCPU(ctx)
	err = post(ctx, n, bodies)
	t.noteSpeed(result, time.Since(began))
	if result.NodeCores, result.PeakRSS = m.Stop(ctx); err != nil {
		return err
	}
	if err := cmp.Or(profiled(), ctxtime.Wait(ctx, linger)); err != nil {
		return err
	}
	c := n.client(0)
	defer c.Close()
	var verdicts bytes.Buffer
	err = c.Verdicts(ctx, client.Query{}, func(line []byte) error {
		verdicts.Write(line)
		return verdicts.WriteByte('\n')
	})
	return errors.Join(err, t.judge(ctx, &verdicts, result))
}

// body is one request of one sender.
type body struct {
	sender int
	*io.SectionReader
}

// saveBodies writes the trace as requests, and lists them in order of time.
func (t *trace) saveBodies(file *os.File) (bodies []body, err error) {
	var written int64
	texts := make([][]byte, httpSenders)
	save := func(sender int) error {
		n, err := file.Write(texts[sender])
		bodies = append(bodies, body{sender, io.NewSectionReader(file, written, int64(n))})
		written, texts[sender] = written+int64(n), texts[sender][:0]
		return err
	}
	err = t.write(func(tower int, line []byte) error {
		sender := tower * httpSenders / len(t.towers)
		if texts[sender] = append(texts[sender], line...); len(texts[sender]) < httpBody {
			return nil
		}
		return save(sender)
	})
	for sender := range texts {
		err = cmp.Or(err, save(sender))
	}
	// Otherwise the nodes' syncs would wait for it.
	return bodies, cmp.Or(err, file.Sync())
}

// post keeps the senders within a few requests of each other.
func post(ctx context.Context, n *nodes, bodies []body) error {
	all, ctx := errgroup.WithContext(ctx)
	queues := make([]chan body, httpSenders)
	for i := range queues {
		queues[i] = make(chan body, 2)
		all.Go(func() error {
			c := n.client(i)
			defer c.Close()
			var text bytes.Buffer
			for b := range queues[i] {
				text.Reset()
				if _, err := text.ReadFrom(b); err != nil {
					return err
				}
				if _, err := c.Send(ctx, text.Bytes()); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for _, b := range bodies {
		select {
		case queues[b.sender] <- b:
		case <-ctx.Done():
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	return all.Wait()
}

func (t *trace) noteSpeed(result *Result, elapsed time.Duration) {
	result.Offered, result.Seconds = 0, round(elapsed.Seconds(), 1)
	result.IntervalsPerSecond = round(float64(t.Events)/elapsed.Seconds(), 0)
	result.StampsPerSecond = round(float64(len(t.truth.Heard))/elapsed.Seconds(), 0)
}

// measureCheck times `skewmon check` on a trace in a file.
func measureCheck(ctx context.Context, p *plan, dir string, cores *Cores, result *Result) error {
	t, err := newTrace(p)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, "trace.jsonl")
	rules, err := p.writeRules(dir)
	if err = errors.Join(err, t.save(path)); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var verdicts, complaint bytes.Buffer
	command := exec.CommandContext(ctx, cmp.Or(p.Binary, self), "check", "--rules", rules, "--json", path)
	command.Stdout, command.Stderr = &verdicts, &complaint
	began := time.Now()
	process, err := local.Spawn(command, slices.Concat(cores.Nodes...))
	if err != nil {
		return err
	}
	m := MeterProcesses(ctx, []*local.Process{process})
	err = process.Wait()
	t.noteSpeed(result, time.Since(began))
	result.NodeCores, result.PeakRSS = m.Stop(ctx)
	if err != nil && command.ProcessState.ExitCode() != checkViolated {
		return fmt.Errorf("check failed: %w: %s", err, complaint.Bytes())
	}
	return t.judge(ctx, &verdicts, result)
}

func (t *trace) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(file, httpBody)
	err = t.write(func(_ int, line []byte) error {
		_, err := w.Write(line)
		return err
	})
	return errors.Join(err, w.Flush(), file.Close())
}
