package node

import (
	"log/slog"
	"net"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAStartingNodeTakesNoPeersRosterBeforeItsOwn(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	address := listener.Addr().String()
	n := newNode(t.Context(), listener, Config{Address: address, FS: vfs.NewMem(1), Log: slog.New(slog.DiscardHandler)})
	older, own := placement.Found(1, []string{address}, 1).Founded(), placement.Found(1, []string{address}, 1).Founded()
	own.Version, n.folder.opened = 3, own
	n.learn(news{Roster: older})
	if taken := n.view.Load().roster; taken != nil {
		t.Fatalf("it goes by version %d", taken.Version)
	}
	if o, err := n.tellOpinion(t.Context(), older); err != nil || o.Newer != own {
		t.Errorf("it lets a peer with an older roster start: %+v, %v", o, err)
	}
	n.learn(news{Roster: own})
	if version := n.view.Load().rosterVersion(); version != own.Version {
		t.Errorf("it goes by version %d", version)
	}
}
