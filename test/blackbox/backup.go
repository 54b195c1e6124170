//go:build unix

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// backup is one that succeeded: when its command ran, and how far each tower was acknowledged before.
type backup struct {
	span
	dir   string
	acked []int
}

func command(binary string, args ...string) error {
	if out, err := exec.Command(binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", args[0], err, out)
	}
	return nil
}

// backUp takes one backup at a drawn time, whatever fault is going on. It may fail, and is then tried again.
func (f *fleet) backUp(ctx context.Context, c *cluster) {
	if !await(ctx, c.modern) {
		return
	}
	time.Sleep(10*time.Second + time.Duration(random(5).Int64N(int64(*duration/2)+1)))
	for ; f.backup == nil && ctx.Err() == nil; time.Sleep(time.Second) {
		b := &backup{span: span{from: now()}, dir: c.path("backup")}
		for _, t := range f.towers {
			b.acked = append(b.acked, int(t.acked.Load()))
		}
		err := errors.Join(os.RemoveAll(b.dir), command(*binary, "backup", b.dir, "--cluster", strings.Join(c.addrs, ",")))
		b.to = now()
		log.Println("a backup took", time.Duration(b.length()), "with error", err)
		if err == nil {
			f.backup = b
		}
	}
}

// restore opens the backup on so many nodes at new addresses, and checks what they give.
func (f *fleet) restore(old *cluster, nodes int, followed []*verdict) error {
	if f.backup == nil {
		return errors.New("no backup succeeded")
	}
	c, err := newCluster(old.path(fmt.Sprint("restored-", nodes)), finalBinary(), nodes, f.rulesFile(0, true))
	if err != nil {
		return err
	}
	defer c.close()
	for i, addr := range c.addrs {
		err := command(c.binaries[i], "restore", f.backup.dir, "--data", c.data(i), "--advertise", addr, "--peers", strings.Join(c.addrs, ","))
		if err := errors.Join(err, c.launch(i)); err != nil {
			return err
		}
	}
	if err := c.start(); err != nil {
		return err
	}
	kept := make([]int, len(f.towers))
	for i, t := range f.towers {
		body, err := get(c.addrs[i%nodes], "/v1/events?process="+t.name)
		if err != nil && bytes.Contains(body, []byte("not_found")) {
			body = nil
		} else if err != nil {
			return err
		}
		kept[i] = f.backup.checkEvents(t, linesOf(body))
	}
	body, err := get(c.addrs[0], "/v1/verdicts?status=all")
	if err != nil {
		return err
	}
	restored := convert(linesOf(body), f.parseVerdict)
	read := slices.DeleteFunc(slices.Clone(followed), func(v *verdict) bool { return v.seen >= f.backup.from })
	if len(read) == 0 {
		return errors.New("no verdict was read before the backup")
	}
	body, err = get(c.addrs[nodes-1], "/v1/verdicts?status=all&after="+read[len(read)-1].Cursor)
	if err != nil {
		return fmt.Errorf("a cursor from before the backup: %w", err)
	}
	f.checkRestored(read, restored, convert(linesOf(body), f.parseVerdict), kept)
	t := f.byName["h-0"]
	return checkTold(c.addrs[0], followed[len(followed)-1].Cursor, t, kept[t.index])
}

// checkEvents requires a tower's first events, and at least those acknowledged before the backup. It returns how many there are.
func (b *backup) checkEvents(t *tower, lines [][]byte) int {
	count("restored events", len(lines))
	first, last := t.checkRun(lines)
	if first > 1 || last < b.acked[t.index] {
		fail("a backup lacks an acknowledged event", t.name, first, last, b.acked[t.index])
	}
	return last
}

// checkRestored takes the verdicts that were read before the backup, all that the restored cluster has,
// what that gave a moment later for the reader's cursor, and how many events of each tower it has.
func (f *fleet) checkRestored(read, restored, resumed []*verdict, kept []int) {
	count("restored verdicts", len(restored))
	if name := firstNotBegun(restored, read); name != "" {
		fail("a backup lacks a published verdict", name)
	}
	if name := firstNotBegun(slices.Concat(read, resumed), restored); name != "" {
		fail("a cursor from before a backup resumes with a gap or a repeat", name)
	}
	for _, v := range restored {
		if slices.ContainsFunc(v.Intervals, func(in cited) bool { return in.Seq > kept[f.byName[in.Process].index] }) {
			fail("a backup is not of one moment: it cites an event that it lacks", v)
		}
	}
}

// firstNotBegun names a predicate whose verdicts in whole do not begin with those in part, if there is one.
func firstNotBegun(whole, part []*verdict) string {
	timelines := byPredicate(whole)
	for name, start := range byPredicate(part) {
		if all := timelines[name]; len(all) < len(start) || !slices.EqualFunc(start, all[:len(start)], sameVerdict) {
			return name
		}
	}
	return ""
}

// checkTold requires a restored node to tell a reader and a sender that went on after the backup that history went back.
func checkTold(addr, cursor string, t *tower, kept int) error {
	if body, err := get(addr, "/v1/verdicts?after="+cursor); err == nil || !bytes.Contains(body, []byte(`"conflict"`)) {
		fail("a cursor from after a backup was not refused", err)
	}
	next := fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d}`, t.name, len(t.events)+1, now())
	resp, err := http.Post("http://"+addr+"/v1/events", "", strings.NewReader(next))
	if err != nil {
		return err
	}
	body, _ := read(resp)
	told := parse[struct {
		Processes []struct {
			Next int `json:"next_seq"`
		}
	}](body).Processes
	if resp.StatusCode != http.StatusConflict || len(told) != 1 || told[0].Next != kept+1 {
		fail("a sender was not told where a backup ends", kept, resp.Status, string(body))
	}
	return nil
}
