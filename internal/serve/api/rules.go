package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// Applied is the answer to PUT /v1/rules. That of a dry run has the version which it was compared with.
type Applied struct {
	RulesVersion
	// Changes is nil if they are not known, as from an earlier release.
	Changes []rules.Change `json:"changes"`
	DryRun  bool           `json:"dry_run,omitempty"`
}

var errNoRules = Errorf(CodeNoQuorum, "the cluster has no rules yet")

// part reads the name of a set of rules. An empty one is a mistake, such as a variable that was not set.
func (q *query) part() string {
	if err := rules.CheckPartName(q.Get("set")); q.Has("set") && err != nil {
		q.fail("%v", err)
	}
	return q.Get("set")
}

func (s *server) syncRules(ctx context.Context) error {
	if err := s.awaitReadable(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	return s.backend.SyncRules(ctx)
}

func (s *server) getRules(w http.ResponseWriter, r *http.Request) (err error) {
	q := parseQuery(r)
	part, wanted := q.part(), q.number("version", 0)
	if q.err != nil {
		return q.err
	}
	if err := s.syncRules(r.Context()); err != nil {
		return err
	}
	set, version := s.backend.Rules()
	if set == nil {
		return errNoRules
	}
	if q.Has("version") {
		if set, version, err = s.backend.RulesOf(wanted); err != nil {
			return err
		}
	}
	if part != "" {
		if set = set.Part(part); len(set.Rules) == 0 && part != rules.DefaultPart {
			return Errorf(CodeNotFound, "version %d of the rules has no set named %q", version.Version, part)
		}
	}
	if version.Version > 1 {
		version.Shards = s.backend.ShardTimes(r.Context(), version.Version)
	}
	WriteJSON(w, Rules{version, part, string(set.Marshal())})
	return nil
}

// rulesChange is a request to replace one set of rules.
type rulesChange struct {
	part      string
	file      *rules.Set
	from      Time
	ifVersion uint64
	without   []int
	dryRun    bool
}

func (s *server) putRules(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r)
	c := rulesChange{part: cmp.Or(q.part(), rules.DefaultPart), ifVersion: q.number("if_version", 0), dryRun: q.flag("dry_run")}
	c.from = parameter(q, "from", "an RFC 3339 time", 0, func(text string) (t Time, err error) {
		err = t.UnmarshalText([]byte(text))
		return t, err
	})
	for _, text := range q.Values["without_shard"] {
		shard, err := strconv.Atoi(text)
		if c.without = append(c.without, shard); err != nil {
			return Errorf(CodeBadInput, "without_shard is %q; give a shard's number", text)
		}
	}
	if q.err != nil {
		return q.err
	}
	switch team := grantOf(r); {
	case team == nil:
	case team.Set != c.part:
		return Errorf(CodeForbidden, "the token %s may change only the set %q, not %q", team.Name, team.Set, c.part)
	case len(c.without) > 0:
		return Errorf(CodeForbidden, "leaving out a shard needs the admin token")
	}
	return s.upload(w, r, func(body io.Reader) error {
		source, err := io.ReadAll(body)
		if err != nil {
			return badBody(err)
		}
		if c.file, err = s.parseRules(source, c.part); err != nil {
			return Errorf(CodeBadInput, "%v", err)
		}
		applied, err := s.changeRules(r.Context(), &c)
		if err == nil {
			WriteJSON(w, applied)
		}
		return err
	})
}

// changeRules merges the set into the newest version that the node knows, and commits the whole only
// in place of that version. If that proves to be old it starts again, so nobody's change is lost.
func (s *server) changeRules(ctx context.Context, c *rulesChange) (Applied, error) {
	if current, _ := s.backend.Rules(); current == nil || c.dryRun {
		if err := s.syncRules(ctx); err != nil {
			return Applied{}, err
		}
	}
	for {
		current, base := s.backend.Rules()
		if current == nil {
			return Applied{}, errNoRules
		}
		applied, err := s.replaceRules(ctx, c, current, base)
		if err == nil {
			return applied, nil
		}
		refusal := classify(err)
		if refusal.Code != CodeConflict && refusal.Code != CodeBadInput {
			return applied, markUnknown(refusal)
		}
		if err := s.syncRules(ctx); err != nil && refusal.Code == CodeConflict {
			return applied, err
		}
		if _, newest := s.backend.Rules(); newest.Version == base.Version {
			return applied, refusal
		}
	}
}

func (s *server) replaceRules(ctx context.Context, c *rulesChange, current *rules.Set, base RulesVersion) (Applied, error) {
	if c.ifVersion != 0 && c.ifVersion != base.Version {
		return Applied{}, Errorf(CodeConflict, "the rules are at version %d, not %d", base.Version, c.ifVersion)
	}
	sets, changes, err := s.mergeRules(c, current, base)
	if err != nil {
		return Applied{}, err
	}
	if c.dryRun {
		for _, set := range sets {
			err = cmp.Or(err, s.backend.CheckRules(ctx, set, c.without...))
		}
		return Applied{base, changes, true}, err
	}
	for _, set := range sets {
		s.backend.PrepareRules(ctx, set)
	}
	applying, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	var version RulesVersion
	if len(sets) == 1 {
		version, err = s.backend.ApplyRules(applying, sets[0], int64(c.from), base.Version, c.without...)
	} else {
		version, err = s.backend.ApplyBeforePending(applying, sets[0], sets[1], base.Version, c.without...)
	}
	if err == nil {
		version.Shards = s.backend.ShardTimes(ctx, version.Version)
	}
	return Applied{RulesVersion: version, Changes: changes}, err
}

// mergeRules returns the whole that the change makes. While another set's change is pending, that is preceded by the whole without it.
func (s *server) mergeRules(c *rulesChange, current *rules.Set, base RulesVersion) (sets []*rules.Set, _ []rules.Change, err error) {
	s.parsing.Lock()
	defer s.parsing.Unlock()
	sets = []*rules.Set{current}
	if inForce, version := s.backend.RulesInForce(); version.Version < base.Version {
		pending := rules.Compare(inForce, current)
		switch other := slices.IndexFunc(pending, func(p rules.Change) bool { return p.Part != c.part }); {
		case other < 0:
		case c.from != 0:
			return nil, nil, Errorf(CodeConflict, "a change of the set %q is pending until %v, and there can be only one; "+
				"wait for it, or apply either set without a time", pending[other].Part, base.From)
		default:
			sets = []*rules.Set{inForce, current}
		}
	}
	for i := range sets {
		if sets[i], err = sets[i].With(c.part, c.file); err != nil {
			return nil, nil, Errorf(CodeBadInput, "%v", err)
		}
	}
	return sets, rules.Compare(current, sets[len(sets)-1]), nil
}

// parseRules takes one request's at a time, since a parse can take a hundred times the memory that its upload is charged.
func (s *server) parseRules(source []byte, part string) (*rules.Set, error) {
	s.parsing.Lock()
	defer s.parsing.Unlock()
	// With no folder, a topology can only be inline: a request must not name the node's files.
	return rules.ParsePart(source, "", part)
}

// markUnknown says so if a failed change may have been committed all the same.
func markUnknown(e *Error) *Error {
	if e.Outcome != Refused && (e.Code == CodeNoQuorum || e.Code == CodeInternal) {
		e.Outcome, e.Message = Unknown, e.Message+"; the change may apply all the same"
	}
	return e
}
