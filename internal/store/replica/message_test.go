package replica

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func sampleMessages() []message {
	members := membership{7, []uint64{1, 2, 3}, []uint64{4}}
	lineage := Lineage{[]epoch{{1, 0, 4, 0, true}, {3, 6, 9, 77, false}}, 9, 8, excerpt{}}
	return []message{
		raftMessage{&pb.Message{Type: pb.MsgApp.Enum(), Term: new(uint64(3)), Index: new(uint64(9)), Commit: new(uint64(8)),
			Entries: []*pb.Entry{{Term: new(uint64(3)), Data: []byte("one")}, {Term: new(uint64(3))}, {Term: new(uint64(3)), Data: []byte("three")}}}},
		raftMessage{&pb.Message{Type: pb.MsgAppResp.Enum(), Reject: new(true), RejectHint: new(uint64(5)), Context: []byte("x")}},
		raftMessage{&pb.Message{Type: pb.MsgSnap.Enum(), Snapshot: newSnapshot(position{2, 40}, members)}},
		query{5, 8},
		listening{3},
		&report{5, 3, position{3, 9}, unknownEnd, members, true, true, unpacked, marks{1: 8, 3: 7}, lineage, 0},
		synced(9),
		expiredTo(7),
		diskFull(9),
		entriesRequest(7),
		entriesCopy{{Index: 7, Term: 3, Data: []byte("one")}, {Index: 8, Term: 3, Kind: 1}},
		refusal{ErrOverloaded},
		&copyRequest{1, true, cursor{2, 3}, 4},
		&copyOffer{1, manifest{Checkpoint: Checkpoint{Index: 9, Oldest: 4, Files: []File{{"a", 10, 5, "0123456789"}}}, term: 3, lineage: lineage}, 77, "a"},
		&copyChunk{1, cursor{2, 3}, []byte("chunk")},
	}
}

func flatten(boot uint64, m message) []byte { return bytes.Join(encodeMessage(boot, m), nil) }

func TestMessagesSurviveTheWireAndNotTruncation(t *testing.T) {
	for _, m := range sampleMessages() {
		data := flatten(99, m)
		if boot, got, err := decodeMessage(data); err != nil || !bytes.Equal(flatten(boot, got), data) {
			t.Errorf("%+v came back as %+v, %v", m, got, err)
		}
		for n := range data {
			if _, _, err := decodeMessage(data[:n]); err == nil {
				t.Errorf("%+v was accepted with only %d bytes", m, n)
			}
		}
	}
}

func TestAnOfferCannotNameFilesElsewhere(t *testing.T) {
	for _, name := range []string{"", ".", "..", "../checkpoint", "a/b"} {
		offer := &copyOffer{manifest: manifest{Checkpoint: Checkpoint{Files: []File{{name, 1, 5, "x"}}}}}
		if _, _, err := decodeMessage(flatten(1, offer)); err == nil {
			t.Errorf("accepted %q", name)
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, m := range sampleMessages() {
		f.Add(flatten(99, m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		boot, m, err := decodeMessage(data)
		if err != nil {
			return
		}
		once := flatten(boot, m)
		if boot, m, err = decodeMessage(once); err != nil || !bytes.Equal(flatten(boot, m), once) {
			t.Errorf("%x does not survive a second trip: %v", once, err)
		}
	})
}
