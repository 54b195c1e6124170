package api

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"github.com/skewmon/skewmon/internal/model/rules"
)

func (s *server) getRules(w http.ResponseWriter, r *http.Request) error {
	if err := s.awaitReadable(r.Context()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), QuorumTimeout)
	defer cancel()
	if err := s.backend.SyncRules(ctx); err != nil {
		return err
	}
	set, version := s.backend.Rules()
	if set == nil {
		return Errorf(CodeNoQuorum, "the cluster has no rules yet")
	}
	if version.Version > 1 {
		version.Shards = s.backend.ShardTimes(r.Context(), version.Version)
	}
	WriteJSON(w, Rules{version, string(set.Marshal())})
	return nil
}

func (s *server) putRules(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r)
	ifVersion := q.number("if_version", 0)
	from := parameter(q, "from", "an RFC 3339 time", 0, func(text string) (t Time, err error) {
		err = t.UnmarshalText([]byte(text))
		return t, err
	})
	var without []int
	for _, text := range q.Values["without_shard"] {
		shard, err := strconv.Atoi(text)
		if without = append(without, shard); err != nil {
			return Errorf(CodeBadInput, "without_shard is %q; give a shard's number", text)
		}
	}
	if q.err != nil {
		return q.err
	}
	return s.upload(w, r, func(body io.Reader) error {
		source, err := io.ReadAll(body)
		if err != nil {
			return badBody(err)
		}
		set, err := s.parseRules(source)
		if err != nil {
			return Errorf(CodeBadInput, "%v", err)
		}
		s.backend.PrepareRules(r.Context(), set)
		ctx, cancel := context.WithTimeout(r.Context(), QuorumTimeout)
		defer cancel()
		version, err := s.backend.ApplyRules(ctx, set, int64(from), ifVersion, without...)
		if err != nil {
			return markUnknown(classify(err))
		}
		version.Shards = s.backend.ShardTimes(r.Context(), version.Version)
		WriteJSON(w, version)
		return nil
	})
}

// parseRules takes one request's at a time, since a parse can take a hundred times the memory that its upload is charged.
func (s *server) parseRules(source []byte) (*rules.Set, error) {
	s.parsing.Lock()
	defer s.parsing.Unlock()
	// With no folder, a topology can only be inline: a request must not name the node's files.
	return rules.Parse(source, "")
}

// markUnknown says so if a failed change may have been committed all the same.
func markUnknown(e *Error) *Error {
	if e.Outcome != Refused && (e.Code == CodeNoQuorum || e.Code == CodeInternal) {
		e.Outcome, e.Message = Unknown, e.Message+"; the change may apply all the same"
	}
	return e
}
