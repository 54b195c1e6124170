package poll

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/slowdns"
)

func TestAMemberIsNotSilentWhileItsNameIsLookedUp(t *testing.T) {
	t.Parallel()
	const every, timeout = 250 * time.Millisecond, 2 * time.Second
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	expression, err := Compile(`{"v": status}`)
	if err != nil {
		t.Fatal(err)
	}
	probe := Probe{Transport: NewTransport(nil, Redial(new(net.Dialer).DialContext, every, timeout)), Timeout: timeout, State: expression, NoAnswer: stateIfSilent}
	if state, err := probe.ask(t.Context(), "http://"+slowdns.Address(server.Listener.Addr().String(), timeout+2*every)); state != `{"v":200}` {
		t.Errorf("its state is %q: %v", state, err)
	}
}
