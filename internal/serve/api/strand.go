package api

import (
	"strconv"
	"strings"
)

// One node merges and encodes all that a reader gets. A reader of very many verdicts can instead
// follow each shard at one of its holders. Its lines then have only that shard's place for a cursor.

const (
	// ShardsPath is where a node answers with Holders.
	ShardsPath = "/v1/shards"
	// ShardsHeader asks for a line with a cursor and "shards", whenever so many can be followed apart from there on.
	ShardsHeader = "Skewmon-Shards"
)

// Holders has the addresses of each shard's nodes, as of a version of the roster. The first should lead, and so has a verdict first.
type Holders struct {
	Version uint64     `json:"version"`
	Shards  [][]string `json:"shards"`
}

// Strand selects one of so many shards. The zero value selects all.
type Strand struct{ Shard, Of int }

// ErrRegroup ends the read of a Strand. Only a read of all shards can order a predicate's verdicts across a split.
var ErrRegroup = Errorf(CodeConflict, "a shard has split since that cursor; read on without shard until the cursor has passed the split")

// Places is a cursor, taken apart.
type Places struct {
	Tag    string
	Shards []string
}

// PlacesOf does not check the cursor.
func PlacesOf(cursor string) Places {
	fields := strings.Split(strings.Replace(cursor, "_", ".", 1), ".")
	return Places{fields[0], fields[1:]}
}

// Around returns what stands before and after a shard's place in the cursor of one of its verdicts.
func (p Places) Around(shard int) (head, tail string) {
	head = strings.Join(append([]string{p.Tag}, p.Shards[:shard]...), ".")
	tail = strings.Join(append([]string{""}, p.Shards[shard+1:]...), ".")
	if shard == 0 {
		return head + ".", tail
	}
	return head + "_", tail
}

func (p Places) String() string { return p.Tag + "." + strings.Join(p.Shards, ".") }

// strand reads the parameter shard.
func (q *query) strand() Strand {
	if q.Get("shard") == "" {
		return Strand{}
	}
	p := Strand{parameter(q, "shard", "a shard's number", 0, strconv.Atoi), len(PlacesOf(q.Get("after")).Shards)}
	switch {
	case !q.flag("follow") || q.ranged() || p.Of == 0:
		q.fail("shard needs follow, and after with the cursor of a read of all shards, and takes no from")
	case p.Shard < 0 || p.Shard >= p.Of || len(q.Values["shard"]) > 1:
		q.fail("shard must be one number from 0 to %d, since that cursor has no other", p.Of-1)
	}
	return p
}
