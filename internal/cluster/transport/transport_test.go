package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
)

// startPort runs a port on loopback until the test ends.
func startPort(t *testing.T, cfg Config) *Port {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	cfg.Self, cfg.Log = listener.Addr().String(), slog.New(slog.DiscardHandler)
	p := NewPort(listener, cfg)
	p.Service("test")
	p.SetCluster(1)
	go p.Run(t.Context())
	return p
}

func TestOnePortServesHTTPAndTheSDK(t *testing.T) {
	p := startPort(t, Config{})
	go func() { _ = http.Serve(p.HTTP(), http.NotFoundHandler()) }()
	response, err := http.Get("http://" + p.cfg.Self)
	if err != nil || response.StatusCode != http.StatusNotFound {
		t.Fatalf("got %v, %v", response, err)
	}
	_ = response.Body.Close()

	client, err := net.Dial("tcp", p.cfg.Self)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(client, "\x80frames")
	_ = client.Close()
	conn, err := p.SDK().Accept()
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := io.ReadAll(conn); string(got) != "\x80frames" {
		t.Errorf("the SDK's server read %q", got)
	}
}

func TestPeersAreTurnedAwayWithAReason(t *testing.T) {
	server := startPort(t, Config{})
	self := server.cfg.Self
	for _, c := range []struct {
		cluster             uint64
		addr, service, want string
	}{
		{1, self, "test", ""},
		{0, self, "test", ""},
		{2, self, "test", "belongs to cluster"},
		{1, self, "other", "does not offer"},
		{1, "alias:1", "test", "advertises " + self},
	} {
		caller := startPort(t, Config{Via: map[string]string{"alias:1": self}})
		caller.SetCluster(c.cluster)
		conn, err := caller.Dial(t.Context(), c.addr, c.service)
		if c.want == "" && err == nil {
			_ = conn.Close()
		} else if c.want == "" || !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("want refusal %q, got %v", c.want, err)
		}
	}
}

func TestAPeerIsTurnedAwayUnlessItHasAProtocolInCommon(t *testing.T) {
	port := startPort(t, Config{})
	for _, c := range []struct {
		oldest, newest int
		welcome        bool
	}{{0, 2, false}, {0, Oldest - 1, false}, {Oldest, Version, true}, {Version, Version + 3, true}, {Version + 1, Version + 3, false}} {
		conn, err := net.Dial("tcp", port.cfg.Self)
		if err != nil {
			t.Fatal(err)
		}
		err = greet(conn, hello{Version: c.newest, Oldest: c.oldest, Cluster: 1, To: port.cfg.Self, Service: "test"})
		conn.Close()
		if refused := errors.Is(err, ErrRefused) && strings.Contains(err.Error(), "protocol"); refused == c.welcome {
			t.Errorf("a hello of protocols %d to %d gave %v", c.oldest, c.newest, err)
		}
	}
}

func TestAnEmptyNodeDropsItsPeersWhenItJoinsACluster(t *testing.T) {
	server := startPort(t, Config{})
	server.SetCluster(0)
	conn, err := startPort(t, Config{}).Dial(t.Context(), server.cfg.Self, "test")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	server.SetCluster(2)
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the connection from cluster 1 gave %v", err)
	}
}

func TestLinkKeepsOrderAndReconnects(t *testing.T) {
	server, broken := startPort(t, Config{}), make(chan struct{}, 8)
	link := startPort(t, Config{}).NewLink(server.cfg.Self, "test")
	if link.Send([]byte("early")) || link.State().Dropped != 1 {
		t.Error("a link that is down queued a message")
	}
	go link.Run(t.Context(), func() { broken <- struct{}{} })
	for range 2 {
		conn, err := server.Service("test").Accept()
		if err != nil {
			t.Fatal(err)
		}
		await.Until(t, "the link", func() bool { return link.State().Up })
		const count = 1000
		for i := range uint32(count) {
			link.Send(binary.BigEndian.AppendUint32(nil, i))
		}
		next := uint32(0)
		_ = Receive(conn, func(message []byte) {
			if got := binary.BigEndian.Uint32(message); got != next {
				t.Errorf("got message %d, want %d", got, next)
			}
			if next++; next == count {
				_ = conn.Close()
			}
		}, func([]byte) {})
		<-broken
	}
}

func TestLinkToAStalledPeerIsBounded(t *testing.T) {
	server := startPort(t, Config{})
	link := startPort(t, Config{}).NewLink(server.cfg.Self, "test")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go link.Run(ctx, func() {})
	await.Until(t, "the link", func() bool { return link.State().Up })
	for message := make([]byte, 8<<20); link.Send(message); {
		if queued := link.State().Queued; queued > MaxQueued+4 {
			t.Fatalf("%d bytes are queued", queued)
		}
	}
}

func FuzzReadMessages(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02hi\x00\x00\x00\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var again []byte
		_ = readMessages(bytes.NewReader(input), func(message []byte) {
			again = append(binary.BigEndian.AppendUint32(again, uint32(len(message))), message...)
		}, func([]byte) {})
		if !bytes.HasPrefix(input, again) {
			t.Errorf("read %q from %q", again, input)
		}
	})
}

func TestCallsCarryRepliesErrorsAndCancellation(t *testing.T) {
	const shout = Method[string, string]("shout")
	server, client := startPort(t, Config{}), startPort(t, Config{}).NewCalls()
	calls, held := server.NewCalls(), make(chan struct{})
	shout.Handle(calls, func(ctx context.Context, word string) (string, error) {
		switch word {
		case "fail":
			return "", errors.New("as asked")
		case "hang":
			close(held)
			<-ctx.Done()
		}
		return strings.ToUpper(word), nil
	})
	go calls.Run(t.Context())

	ctx, cancel := context.WithCancel(t.Context())
	hung := make(chan error)
	go func() {
		_, err := shout.Call(ctx, client, server.cfg.Self, "hang")
		hung <- err
	}()
	<-held
	for _, c := range []*Calls{client, client, calls} {
		if got, err := shout.Call(t.Context(), c, server.cfg.Self, "hi"); got != "HI" || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
		if _, err := shout.Call(t.Context(), c, server.cfg.Self, "fail"); err == nil || err.Error() != "as asked" {
			t.Errorf("got error %v", err)
		}
	}
	cancel()
	if err := <-hung; !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled call returned %v", err)
	}
}

func TestAPeerThatStopsPulsingEndsWhatWaitsOnIt(t *testing.T) {
	server := startPort(t, Config{})
	link := startPort(t, Config{}).NewLink(server.cfg.Self, "test")
	go link.Run(t.Context(), func() {})
	frozen, err := server.Service("test").Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	ctx, cancel := link.WhileLively(t.Context())
	defer cancel()
	if <-ctx.Done(); !strings.Contains(context.Cause(ctx).Error(), "quiet") {
		t.Errorf("it ended with %v", context.Cause(ctx))
	}
}
