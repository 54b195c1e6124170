package poll

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

const stateIfSilent = `{"v":"silent"}`

// member gives each connection to serve, and then resets it.
func member(t *testing.T, serve func(net.Conn)) (address string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			serve(conn)
			_ = conn.(*net.TCPConn).SetLinger(0)
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func stateOf(t *testing.T, url, value string, settings *tls.Config) string {
	t.Helper()
	expression, err := Compile(`{"v": ` + value + `}`)
	if err != nil {
		t.Fatal(err)
	}
	probe := Probe{Transport: NewTransport(settings, new(net.Dialer).DialContext), Timeout: time.Second, State: expression, NoAnswer: stateIfSilent}
	state, _ := probe.ask(t.Context(), url)
	return state
}

func TestAMemberThatSaidAnythingIsNotSilent(t *testing.T) {
	const head = "HTTP/1.1 200 OK\r\nConnection: close\r\n"
	for _, c := range []struct{ says, value, state string }{
		{"", "status", stateIfSilent},
		{head, "status", ""},
		{head + "\r\nprimary", "status", `{"v":200}`},
		{head + "Content-Length: 4\r\n\r\n{}", "status", `{"v":200}`},
		{head + "\r\n12", "body", ""},
	} {
		for _, hangs := range []bool{false, true} {
			t.Run(fmt.Sprintf("%q, hangs %v", c.says, hangs), func(t *testing.T) {
				t.Parallel()
				address := member(t, func(conn net.Conn) {
					_, _ = conn.Read(make([]byte, 1<<10))
					_, _ = io.WriteString(conn, c.says)
					if hangs {
						_, _ = io.Copy(io.Discard, conn)
					}
				})
				if state := stateOf(t, "http://"+address, c.value, nil); state != c.state {
					t.Errorf("its state is %q, want %q", state, c.state)
				}
			})
		}
	}
}

// The alert that refuses a certificate may be lost in the reset, or never sent.
func TestAMemberThatHangsUpAfterAskingForACertificateIsNotSilent(t *testing.T) {
	t.Parallel()
	example := httptest.NewTLSServer(nil)
	defer example.Close()
	trusting := example.Client().Transport.(*http.Transport).TLSClientConfig
	for asks, want := range map[tls.ClientAuthType]string{tls.RequestClientCert: "", tls.NoClientCert: stateIfSilent} {
		address := member(t, func(conn net.Conn) {
			_, _ = tls.Server(conn, &tls.Config{Certificates: example.TLS.Certificates, ClientAuth: asks}).Read(make([]byte, 1<<10))
		})
		if state := stateOf(t, "https://"+address, "status", trusting); state != want {
			t.Errorf("with %v its state is %q, want %q", asks, state, want)
		}
	}
}
