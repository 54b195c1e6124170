package api

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/skewmon/skewmon/internal/base/build"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/serve/export"
)

// These serve a past.Source to the command line, with the frames as they are stored. So the caller must give its
// build in the parameter BuildParameter, and is refused with CodeConflict if the node's is another.
const (
	PlanPath       = "/v1/frames/plan"
	ChunksPath     = "/v1/frames/chunks"
	BuildParameter = "build"
)

// These bound the exports that a node writes itself, and its answers of chunks, since each may hold much memory.
const maxExports, maxChunkAnswers = 16, 128

func (s *server) plan(ctx context.Context, of past.Selection) (past.Plan, error) {
	plan, err := s.backend.Plan(ctx, of)
	if err != nil {
		return plan, err
	}
	return plan, s.checkSelection(ctx, of.Processes, namesOf(plan.Excerpts, func(x past.Excerpt) string { return x.Process }))
}

// exportEvents answers a request for events by time, or for those of several processes.
func (s *server) exportEvents(w http.ResponseWriter, r *http.Request, q *query) error {
	selection := past.Selection{Period: q.period(), Processes: q.processes()}
	if q.Get("incarnation") != "" || q.Get("seq") != "" {
		q.fail("incarnation and seq need one process, named in full, and no from or to")
	}
	return s.streamReadable(w, r, q, func(ctx context.Context, out *lineStream) error {
		defer s.exports.Add(-1)
		if s.exports.Add(1) > maxExports {
			return Errorf(CodeOverloaded, "this node is writing %d exports, which is its limit", maxExports)
		}
		plan, err := s.plan(ctx, selection)
		if err != nil {
			return err
		}
		out.pending = jsonl.AppendHoles(out.pending, plan.Holes)
		return s.writeEvents(ctx, &plan, out)
	})
}

func (s *server) writeEvents(ctx context.Context, plan *past.Plan, out *lineStream) error {
	return export.Write(ctx, s.backend, plan, export.Options{Pace: s.backend.Pace}, func(text []byte, _ int) error {
		out.pending = append(out.pending, text...)
		if out.full() {
			return out.flush()
		}
		return nil
	})
}

// readFrameRequest decodes the body, once the node can answer it.
func (s *server) readFrameRequest(w http.ResponseWriter, r *http.Request, request any) error {
	const maxBytes = 2 << 20
	if theirs := r.URL.Query().Get(BuildParameter); theirs != build.Version() {
		return Errorf(CodeConflict, "this needs the same build of skewmon as the node's, which is %s, and not %q", build.Version(), theirs)
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBytes)).Decode(request); err != nil {
		return Errorf(CodeBadInput, "the body is malformed: %v", err)
	}
	return s.awaitReadable(r.Context())
}

func (s *server) postPlan(w http.ResponseWriter, r *http.Request) error {
	var selection past.Selection
	if err := s.readFrameRequest(w, r, &selection); err != nil {
		return err
	}
	selection.Period = selection.Clip(past.Always)
	if selection.Empty() {
		return Errorf(CodeBadInput, "the period is empty")
	}
	plan, err := s.plan(r.Context(), selection)
	if err == nil {
		WriteJSON(w, plan)
	}
	return err
}

func (s *server) postChunks(w http.ResponseWriter, r *http.Request) error {
	var asks []past.Ask
	if err := s.readFrameRequest(w, r, &asks); err != nil {
		return err
	}
	if len(asks) > past.MostAsks {
		return Errorf(CodeTooLarge, "a request may ask for %d processes' events", past.MostAsks)
	}
	defer s.chunkAnswers.Add(-1)
	if s.chunkAnswers.Add(1) > maxChunkAnswers {
		return Errorf(CodeOverloaded, "this node is answering %d requests for frames, which is its limit", maxChunkAnswers)
	}
	chunks, err := s.backend.Chunks(r.Context(), asks)
	if err == nil {
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(past.EncodeChunks(chunks)) // It fails only if the client has gone.
	}
	return err
}
