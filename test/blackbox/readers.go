//go:build unix

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

type state struct {
	Channel int64
	Keys    []int64
}

type event struct {
	Incarnation, Seq int
	Time, Arrived    time.Time
	State            *state
	Measured         struct{ Bounds []bound }
}

// cited is an interval in an answer.
type cited struct {
	Process     string
	Incarnation int
	// In a verdict, Seq is made to count through all incarnations, as the towers' records do.
	Seq        int
	Start, End time.Time
	State      state
}

type verdict struct {
	Rule, Status, Certainty, Basis, Reason, Epsilon, Cursor, Code string

	Processes []string
	From, To  time.Time
	Ended     bool
	Intervals []cited
	// seen is when a follower read it.
	seen int64
	// predicate and cites name its processes and its intervals, in no particular order.
	predicate, cites string
}

func predicateName(rule string, processes []string) string {
	return fmt.Sprint(rule, slices.Sorted(slices.Values(processes)))
}

// rule is the name of its rule, without any /via/.
func (v *verdict) rule() string {
	name, _, _ := strings.Cut(v.Rule, "/")
	return name
}

func (v *verdict) String() string {
	text := fmt.Sprint(v.Rule, v.Processes, " ", v.Status, " ", v.Certainty, v.Reason, " from ", timeText(v.From.UnixNano()))
	if !v.To.IsZero() {
		text += " to " + timeText(v.To.UnixNano())
	}
	return fmt.Sprint(text, " ", v.cites, " cursor ", v.Cursor)
}

// late reports whether it is about time that was already published.
func (v *verdict) late() bool { return v.Rule != v.rule() }

// provesAgain reports whether it is the proof of a stretch that was reported before that came.
func (v *verdict) provesAgain() bool {
	return v.Rule == v.rule()+"/via/proof" && v.Certainty == "proven"
}

// parseVerdict reads a line, and gives its intervals the numbers that the towers' records use.
func (f *fleet) parseVerdict(line []byte) *verdict {
	v := parse[verdict](line)
	seqs := map[string]int{}
	for i := range v.Intervals {
		in := &v.Intervals[i]
		in.Seq = f.byName[in.Process].number(in.Incarnation, in.Seq)
		seqs[in.Process] = in.Seq
	}
	v.predicate, v.cites = predicateName(v.Rule, v.Processes), fmt.Sprint(v.rule(), seqs)
	return v
}

func read(resp *http.Response) ([]byte, error) {
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		return body, fmt.Errorf("%s: %s", resp.Status, body)
	}
	return body, err
}

func get(addr, path string) ([]byte, error) {
	resp, err := (&http.Client{Timeout: time.Minute}).Get("http://" + addr + path)
	if err != nil {
		return nil, err
	}
	return read(resp)
}

func parse[T any](line []byte) *T {
	item := new(T)
	if err := json.Unmarshal(line, item); err != nil {
		fail("a line is not JSON", string(line))
	}
	return item
}

func linesOf(body []byte) [][]byte { return slices.Collect(bytes.Lines(body)) }

// convert applies f to each item, on all cores.
func convert[From, To any](items []From, f func(From) To) []To {
	results, cores := make([]To, len(items)), runtime.GOMAXPROCS(0)
	var wg sync.WaitGroup
	for core := range cores {
		wg.Go(func() {
			for i := core; i < len(items); i += cores {
				results[i] = f(items[i])
			}
		})
	}
	wg.Wait()
	return results
}

// follow reads all verdicts, and takes its cursor to another node twice a second.
// They are parsed only afterwards, or that delay would count against P3.
func follow(ctx context.Context, c *cluster) (lines []timedLine) {
	after := ""
	for node := 0; ctx.Err() == nil; node++ {
		turn := followBriefly(ctx, c.addrs[node%3], after)
		// The last line may be an error.
		if n := len(turn); n > 0 && parse[verdict](turn[n-1].text).Code != "" {
			turn = turn[:n-1]
		}
		if n := len(turn); n > 0 {
			after = "&after=" + parse[verdict](turn[n-1].text).Cursor
		}
		lines = append(lines, turn...)
		time.Sleep(10 * time.Millisecond)
	}
	return lines
}

type timedLine struct {
	text []byte
	seen int64
}

func followBriefly(ctx context.Context, addr, after string) (lines []timedLine) {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/v1/verdicts?follow=true&status=all"+after, nil)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	count("follow answered "+resp.Status, 1)
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusServiceUnavailable {
		fail("P4: a cursor was refused", after, resp.Status)
	}
	body := bufio.NewReaderSize(resp.Body, 64<<10)
	for text, err := body.ReadBytes('\n'); err == nil; text, err = body.ReadBytes('\n') {
		lines = append(lines, timedLine{text, now()})
	}
	return lines
}

// probe keeps asking one node for the event that was acknowledged last.
func probe(ctx context.Context, addr string, t *tower) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		acked := t.acked.Load()
		if acked == 0 {
			continue
		}
		body, err := get(addr, fmt.Sprintf("/v1/events?process=%s&incarnation=1&seq=%d", t.name, acked))
		switch {
		case err != nil && bytes.Contains(body, []byte("not_found")), err == nil && len(body) == 0:
			fail("P8: a node answered without an acknowledged event", addr, acked, err)
		case err == nil:
			count("reads that held the newest acknowledged event", 1)
		}
	}
}
