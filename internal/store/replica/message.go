package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// A message is the version, the sender's boot, a kind, the kind's fields as
// varints, and then any bulk data, which is never copied here.
const messageVersion = 1

const (
	kindRaft = iota + 1
	kindQuery
	kindReport
	kindRefusal
	kindCopyRequest
	kindCopyOffer
	kindCopyChunk
	kindLeaderSaved
	kindListening
	kindSynced
	kindEntriesRequest
	kindEntriesCopy
	kindDiskFull
	kindExpiredTo
)

type message interface {
	// encode appends the kind and the fields to head, and returns it with the bulk data.
	encode(head []byte) [][]byte
	deliver(c *Core, from uint64)
}

type raftMessage struct{ *pb.Message }

// refusal tells a follower that the leader turned its proposal away.
type refusal struct{ reason error }

var refusals = []error{ErrNoLeader, ErrOverloaded, ErrDisk, ErrTooLarge}

func encodeMessage(boot uint64, m message) [][]byte {
	return m.encode(binary.AppendUvarint(append(make([]byte, 0, 64), messageVersion), boot))
}

func decodeMessage(data []byte) (boot uint64, m message, err error) {
	r := varint.NewReader(data)
	if version := r.Byte(); version != messageVersion {
		return 0, nil, fmt.Errorf("version %d is not supported", version)
	}
	boot = r.Uint()
	switch r.Byte() {
	case kindRaft:
		m = readRaftMessage(&r, data)
	case kindQuery:
		m = query{r.Uint(), r.Uint()}
	case kindReport:
		m = &report{r.Uint(), r.Uint(), readPosition(&r), readPosition(&r), readMembership(&r), r.Byte() != 0, r.Byte() != 0, origin(r.Byte()), readMarks(&r),
			readLineageWithExcerpt(&r), 0}
	case kindRefusal:
		m = refusal{refusals[int(r.Byte())%len(refusals)]}
	case kindCopyRequest:
		m = &copyRequest{r.Uint(), r.Byte() != 0, cursor{r.Uint(), r.Uint()}, r.Uint()}
	case kindCopyOffer:
		offer := &copyOffer{id: r.Uint(), manifestSize: r.Uint(), badFile: r.Text()}
		offer.manifest, err = readManifest(&r)
		if offer.manifest.untraced {
			r.Fail()
		}
		m = offer
	case kindCopyChunk:
		m = &copyChunk{r.Uint(), cursor{r.Uint(), r.Uint()}, r.Bytes()}
	case kindLeaderSaved:
		m = leaderSaved(readPosition(&r))
	case kindListening:
		m = listening{r.Uint()}
	case kindDiskFull:
		m = diskFull(r.Uint())
	case kindExpiredTo:
		m = expiredTo(r.Uint())
	case kindSynced:
		m = synced(r.Uint())
	case kindEntriesRequest:
		m = entriesRequest(r.Uint())
	case kindEntriesCopy:
		m = readEntriesCopy(&r)
	default:
		r.Fail()
	}
	return boot, m, errors.Join(err, r.Err())
}

func (q query) encode(b []byte) [][]byte {
	return [][]byte{varint.AppendUints(b, kindQuery, q.boot, q.lastData)}
}

func (r *report) encode(b []byte) [][]byte {
	b = r.lost.append(r.end.append(varint.AppendUints(b, kindReport, r.boot, r.term)))
	b = r.marks.append(append(r.members.append(b), varint.Bit(r.fit, 1), varint.Bit(r.joined, 1), byte(r.origin)))
	return [][]byte{r.lineage.appendWithExcerpt(b)}
}

func (end diskFull) encode(b []byte) [][]byte {
	return [][]byte{varint.AppendUints(b, kindDiskFull, uint64(end))}
}

func (index expiredTo) encode(b []byte) [][]byte {
	return [][]byte{varint.AppendUints(b, kindExpiredTo, uint64(index))}
}

func (s synced) encode(b []byte) [][]byte {
	return [][]byte{varint.AppendUints(b, kindSynced, uint64(s))}
}

func (r entriesRequest) encode(b []byte) [][]byte {
	return [][]byte{varint.AppendUints(b, kindEntriesRequest, uint64(r))}
}

func (e entriesCopy) encode(b []byte) [][]byte {
	b = varint.AppendUints(b, kindEntriesCopy, uint64(len(e)))
	for _, entry := range e {
		b = varint.AppendBytes(append(varint.AppendUints(b, entry.Index, entry.Term), entry.Kind), entry.Data)
	}
	return [][]byte{b}
}

func readEntriesCopy(r *varint.Reader) (e entriesCopy) {
	for i := range r.Count() {
		if e = append(e, wal.Entry{Index: r.Uint(), Term: r.Uint(), Kind: r.Byte(), Data: r.Bytes()}); e[i].Index != e[0].Index+uint64(i) {
			r.Fail()
			break
		}
	}
	return e
}

func (s leaderSaved) encode(b []byte) [][]byte {
	return [][]byte{position(s).append(append(b, kindLeaderSaved))}
}

func (l listening) encode(b []byte) [][]byte {
	return [][]byte{varint.AppendUints(b, kindListening, l.term)}
}

func (r refusal) encode(b []byte) [][]byte {
	return [][]byte{append(b, kindRefusal, byte(slices.Index(refusals, r.reason)))}
}

func (r *copyRequest) encode(b []byte) [][]byte {
	return [][]byte{varint.AppendUints(b, kindCopyRequest, r.id, uint64(varint.Bit(r.wantOffer, 1)), r.at.file, r.at.offset, r.size)}
}

func (o *copyOffer) encode(b []byte) [][]byte {
	return [][]byte{o.manifest.append(varint.AppendBytes(varint.AppendUints(b, kindCopyOffer, o.id, o.manifestSize), o.badFile))}
}

func (k *copyChunk) encode(b []byte) [][]byte {
	return [][]byte{varint.AppendUints(b, kindCopyChunk, k.id, k.at.file, k.at.offset, uint64(len(k.data))), k.data}
}

func (m raftMessage) encode(b []byte) [][]byte {
	b = varint.AppendUints(b, kindRaft, uint64(m.GetType()), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint())
	b = varint.AppendBytes(append(b, varint.Bit(m.GetReject(), 1)), m.GetContext())
	if m.GetType() == pb.MsgSnap {
		b = append(snapshotPosition(m.GetSnapshot()).append(b), m.GetSnapshot().GetData()...)
	}
	b = varint.AppendUints(b, uint64(len(m.GetEntries())))
	parts := make([][]byte, 1, 1+len(m.GetEntries()))
	for _, e := range m.GetEntries() {
		b = varint.AppendUints(b, e.GetTerm(), uint64(e.GetType()), uint64(len(e.GetData())))
		parts = append(parts, e.GetData())
	}
	parts[0] = b
	return parts
}

// readRaftMessage reads the rest of r, which is the end of whole.
func readRaftMessage(r *varint.Reader, whole []byte) raftMessage {
	kind := pb.MessageType(r.Byte())
	if _, known := pb.MessageType_name[int32(kind)]; !known || raft.IsLocalMsg(kind) {
		r.Fail()
	}
	n := &[...]uint64{r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}
	m := &pb.Message{Type: &kind, Term: &n[0], LogTerm: &n[1], Index: &n[2], Commit: &n[3], RejectHint: &n[4],
		Reject: new(r.Byte() != 0), Context: r.Bytes()}
	if kind == pb.MsgSnap {
		m.Snapshot = newSnapshot(readPosition(r), readMembership(r))
	}
	var sizes []int
	for i := range r.Count() {
		e := &pb.Entry{Index: new(m.GetIndex() + 1 + uint64(i)), Term: new(r.Uint()), Type: pb.EntryType(r.Byte()).Enum()}
		if sizes = append(sizes, r.Count()); r.Err() != nil || e.GetType() > pb.EntryConfChange {
			r.Fail()
			break
		}
		m.Entries = append(m.Entries, e)
	}
	data := whole[len(whole)-r.Len():]
	for i, e := range m.Entries {
		if sizes[i] > len(data) {
			r.Fail()
			break
		}
		e.Data, data = data[:sizes[i]:sizes[i]], data[sizes[i]:]
	}
	return raftMessage{m}
}
