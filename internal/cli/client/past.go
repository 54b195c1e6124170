package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/skewmon/skewmon/internal/base/build"
	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/dialtime"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// pastTimeout allows for a busy node, on which questions about the past give way to live events.
	pastTimeout = 30 * time.Second
	// A long read asks every node so many times before it gives up.
	pastRounds = 4
)

// SetPeriod adds the parameters from and to, for the ends that a period has.
func SetPeriod(q url.Values, p past.Period) {
	if !p.Empty() && p.From > past.Earliest {
		q.Set("from", jsonl.FormatTime(p.From))
	}
	if !p.Empty() && p.To < past.Latest {
		q.Set("to", jsonl.FormatTime(p.To))
	}
}

// Lines passes to handle each line of an answer in JSON Lines, without its newline and valid only during the call.
func (c *Client) Lines(ctx context.Context, path string, q url.Values, handle func(line []byte) error) error {
	body, err := c.open(ctx, http.MethodGet, path+"?"+q.Encode(), nil, pastTimeout)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, 128<<10), maxVerdictBytes)
	lines.Split(wholeLines)
	for err == nil && lines.Scan() {
		if bytes.HasPrefix(lines.Bytes(), errorPrefix) {
			refusal := new(api.Error)
			return cmp.Or(json.Unmarshal(lines.Bytes(), refusal), error(refusal))
		}
		err = handle(lines.Bytes())
	}
	return cmp.Or(err, lines.Err())
}

// Plan implements past.Source.
func (c *Client) Plan(ctx context.Context, of past.Selection) (plan past.Plan, _ error) {
	err := c.askFrames(ctx, api.PlanPath, of, func(answer []byte) error { return json.Unmarshal(answer, &plan) })
	return plan, err
}

// Chunks implements past.Source.
func (c *Client) Chunks(ctx context.Context, asks []past.Ask) (chunks [][]past.Chunk, _ error) {
	err := c.askFrames(ctx, api.ChunksPath, asks, func(answer []byte) (err error) {
		chunks, err = past.DecodeChunks(answer, asks)
		return err
	})
	return chunks, err
}

// askFrames goes on to another node also if one fails in the middle of its answer, and rides out an election.
func (c *Client) askFrames(ctx context.Context, path string, request any, decode func([]byte) error) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	path += "?" + url.Values{api.BuildParameter: {build.Version()}}.Encode()
	ask := func(node string) (io.ReadCloser, error) {
		ctx, cancel := dialtime.WithTimeoutCause(ctx, pastTimeout, errSilent)
		defer cancel()
		answer, err := c.exchange(ctx, node, http.MethodPost, path, body)
		if err != nil {
			return nil, err
		}
		defer answer.Close()
		data, err := io.ReadAll(answer)
		if err != nil {
			return nil, err
		}
		return http.NoBody, decode(data)
	}
	if nodes := c.known(); len(nodes) > 1 && !c.turnFailed.Load() && c.cluster.ID() != 0 {
		if _, err := ask(nodes[c.turn.Add(1)%uint32(len(nodes))]); err == nil {
			return nil
		}
		c.turnFailed.Store(true)
	}
	for round := 1; ; round++ {
		_, err := c.inTurn(ctx, ask)
		if err == nil || Final(err) || c.cluster.ID() == 0 || round == pastRounds || !ctxtime.Sleep(ctx, longestPause) {
			return err
		}
	}
}
