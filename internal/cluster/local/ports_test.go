package local_test

import (
	"net"
	"sync"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/local"
)

func TestAskingForAReservedPortDoesNotKeepItsUserFromListening(t *testing.T) {
	port, err := local.Reserve("")
	if err != nil {
		t.Fatal(err)
	}
	var asking sync.WaitGroup
	t.Cleanup(port.Release)
	t.Cleanup(asking.Wait)
	asking.Go(func() {
		for t.Context().Err() == nil {
			if _, err := local.Reserve(port.Address); err == nil {
				t.Error("the port is reserved twice")
				return
			}
		}
	})
	for range 2000 {
		listener, err := net.Listen("tcp", port.Address)
		if err != nil {
			t.Fatal(err)
		}
		_ = listener.Close()
	}
}
