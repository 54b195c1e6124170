package poll

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// signs are what a target has shown of itself in one request, which the request's error does not tell.
type signs struct {
	// spoke says that the first byte of an answer has come.
	spoke atomic.Bool
	// wantsCertificate says that its handshake asked for the poller's.
	wantsCertificate atomic.Bool
}

type signsKey struct{}

// watch returns a context whose request notes its signs in s.
func (s *signs) watch(ctx context.Context) context.Context {
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { s.spoke.Store(true) }}
	return httptrace.WithClientTrace(context.WithValue(ctx, signsKey{}, s), trace)
}

// NewTransport returns one for a Probe. The settings may be nil.
func NewTransport(settings *tls.Config, dial Dial) http.RoundTripper {
	if settings != nil {
		certificates := settings.Certificates
		settings = settings.Clone()
		settings.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			if s, ok := request.Context().Value(signsKey{}).(*signs); ok {
				s.wantsCertificate.Store(true)
			}
			for i := range certificates {
				if request.SupportsCertificate(&certificates[i]) == nil {
					return &certificates[i], nil
				}
			}
			return new(tls.Certificate), nil
		}
	}
	// A connection that is kept may lead to a server which no longer has the address.
	return &http.Transport{TLSClientConfig: settings, DisableKeepAlives: true, DialContext: dial}
}
