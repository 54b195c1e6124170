// Package httpstamp carries stamps with HTTP requests and their responses, so that the
// monitor knows what happened before what.
//
//	client := &http.Client{Transport: httpstamp.Transport(p, http.DefaultTransport)}
//	err := http.ListenAndServe(addr, httpstamp.Handler(p, mux))
//
// A stamp is believed, and shows its process's name. So use these between your own services.
package httpstamp

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/skewmon/skewmon/sdk"
)

// Header is the name of the header that holds a stamp's text form.
const Header = "Skewmon-Stamp"

// Process is the part of *sdk.Process that this package uses.
type Process interface {
	Stamp() sdk.Stamp
	Receive(sdk.Stamp)
}

// receive records all of a message's stamps, or none.
func receive(p Process, header http.Header) error {
	var values []string
	for _, line := range header.Values(Header) {
		// Any proxy may join a header's lines with commas.
		values = append(values, strings.Split(line, ",")...)
	}
	stamps := make([]sdk.Stamp, len(values))
	for i, value := range values {
		if err := stamps[i].UnmarshalText([]byte(strings.TrimSpace(value))); err != nil {
			return fmt.Errorf("%s: %w", Header, err)
		}
	}
	for _, s := range stamps {
		p.Receive(s)
	}
	return nil
}

// Transport stamps each request, and receives its response's stamp if there is one.
// A malformed stamp fails the call, though the server has answered it.
func Transport(p Process, next http.RoundTripper) http.RoundTripper { return transport{p, next} }

type transport struct {
	process Process
	next    http.RoundTripper
}

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(Header, t.process.Stamp().String())
	response, err := t.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if err := receive(t.process, response.Header); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

// Handler receives each request's stamp, if there is one, before next runs. It answers a malformed
// one with 400. A response is stamped when its header is written, so Set before writing.
func Handler(p Process, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := receive(p, r.Header); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		stamping := &responseWriter{ResponseWriter: w, process: p}
		next.ServeHTTP(stamping, r)
		stamping.stamp()
	})
}

type responseWriter struct {
	http.ResponseWriter
	process Process
	stamped bool
}

func (w *responseWriter) stamp() {
	if !w.stamped {
		w.stamped = true
		w.Header().Set(Header, w.process.Stamp().String())
	}
}

func (w *responseWriter) WriteHeader(status int) {
	// The handler may Set again between an early hint and its real answer.
	if status >= http.StatusOK || status == http.StatusSwitchingProtocols {
		w.stamp()
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(b []byte) (int, error) {
	w.stamp()
	return w.ResponseWriter.Write(b)
}

func (w *responseWriter) FlushError() error {
	w.stamp()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Flush and Hijack are for handlers that ask for them by a type assertion.
func (w *responseWriter) Flush() { _ = w.FlushError() }

func (w *responseWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
