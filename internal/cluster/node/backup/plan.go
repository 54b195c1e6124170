// Package backup copies one moment of a running cluster into a folder, and reads such folders back.
package backup

import (
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/replica"
)

const (
	// Path answers POST with a Plan. Under Path/ID, GET gives a Piece, PUT renews the Lease, and DELETE ends it.
	Path = "/v1/backups"
	// Lease is how long the nodes keep a backup's files after they last heard of it.
	Lease = 30 * time.Second
	// maxPiece is the most that one request brings.
	maxPiece = 1 << 20
)

// Moment says what a backup is of.
type Moment struct {
	ID   uint64    `json:"id,string"`
	Time time.Time `json:"time"`
	// Release is for people. Protocol is transport.Version, which rises with any format of the shards' files.
	Release  string            `json:"release"`
	Protocol int               `json:"protocol"`
	Roster   *placement.Roster `json:"roster"`
}

// Plan is a backup that the nodes hold ready to be copied.
type Plan struct {
	Moment
	Shards []Offer `json:"shards"`
}

// Offer is one shard, up to its Last entry. Any one of the Sources will do, but their files differ.
type Offer struct {
	Last    uint64   `json:"last"`
	Sources []Source `json:"sources"`
}

// Source is one replica's files.
type Source struct {
	Node  string         `json:"node"`
	Leads bool           `json:"leads"`
	Parts []replica.Part `json:"parts"`
}

func (s Source) bytes() (sum int64) {
	for _, part := range s.Parts {
		sum += part.Size
	}
	return sum
}

// Piece names some bytes of a Source.
type Piece struct {
	Backup       uint64
	Shard        int
	Node, File   string
	Offset, Size int64
}

func pathOf(backup uint64) string { return fmt.Sprint(Path, "/", backup) }

// Path is the request for the piece.
func (p Piece) Path() string {
	return fmt.Sprintf("%s?shard=%d&node=%s&file=%s&offset=%d&size=%d", pathOf(p.Backup), p.Shard, url.QueryEscape(p.Node), url.QueryEscape(p.File), p.Offset, p.Size)
}

// ParseID reads the ID in a request's path.
func ParseID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, api.Errorf(api.CodeBadInput, "%q is not the id of a backup", text)
	}
	return id, nil
}

// ParsePiece reads what Path wrote.
func ParsePiece(id string, query url.Values) (p Piece, err error) {
	p.Node, p.File = query.Get("node"), query.Get("file")
	_, err = fmt.Sscanf(query.Get("shard")+","+query.Get("offset")+","+query.Get("size")+",", "%d,%d,%d,", &p.Shard, &p.Offset, &p.Size)
	if err != nil || p.Offset < 0 || p.Size < 0 || p.Size > maxPiece {
		return p, api.Errorf(api.CodeBadInput, "give a node, a shard, a file, an offset, and a size of at most %d", maxPiece)
	}
	p.Backup, err = ParseID(id)
	return p, err
}
