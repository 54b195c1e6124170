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
	"slices"
	"strings"
	"time"
)

type state struct{ Channel int64 }

type verdict struct {
	Rule, Status, Certainty, Basis, Reason, Epsilon, Cursor, Code string

	Processes []string
	From, To  time.Time
	Intervals []struct {
		Process    string
		Seq        int
		Start, End time.Time
		State      state
	}
	// seen is when a follower read it.
	seen int64
}

func (v *verdict) predicate() string {
	return fmt.Sprint(v.Rule, slices.Sorted(slices.Values(v.Processes)))
}

// rule is the name of its rule, without any /via/.
func (v *verdict) rule() string {
	name, _, _ := strings.Cut(v.Rule, "/")
	return name
}

// cites names a violation's rule and intervals, in no particular order of processes.
func (v *verdict) cites() string {
	seqs := map[string]int{}
	for _, in := range v.Intervals {
		seqs[in.Process] = in.Seq
	}
	return fmt.Sprint(v.rule(), seqs)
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

func parse[T any](body []byte) (items []*T) {
	for line := range bytes.Lines(body) {
		item := new(T)
		if err := json.Unmarshal(line, item); err != nil {
			fail("a line is not JSON", string(line))
		}
		items = append(items, item)
	}
	return items
}

// follow reads all verdicts, and takes its cursor to another node twice a second.
// It parses them only afterwards, or its own delay would count against P3.
func follow(ctx context.Context, c *cluster) (all []*verdict) {
	var lines []timedLine
	after := ""
	for node := 0; ctx.Err() == nil; node++ {
		turn := followBriefly(ctx, c.addrs[node%3], after)
		// The last line may be an error.
		for _, line := range slices.Backward(turn) {
			if v := parse[verdict](line.text)[0]; v.Code == "" {
				after = "&after=" + v.Cursor
				break
			}
		}
		lines = append(lines, turn...)
		time.Sleep(10 * time.Millisecond)
	}
	for _, line := range lines {
		if v := parse[verdict](line.text)[0]; v.Code == "" {
			v.seen, all = line.seen, append(all, v)
		}
	}
	return all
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
