package api

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/skewmon/skewmon/internal/secure"
)

// Options configure the handler. The zero value suits a loopback node.
type Options struct {
	// Credentials, if not nil, make every route demand a token for its role.
	Credentials *secure.Node
	// AnyHost accepts any Host header. Set it if the node listens beyond loopback.
	AnyHost bool
	// Registry is served at /metrics, and gains the handler's own metrics.
	Registry *prometheus.Registry
	// Routes are served beside the built-in ones, behind the same guards.
	Routes []Route
}

// Route is one kind of request.
type Route struct {
	// Pattern is as for http.ServeMux, such as "GET /v1/explain".
	Pattern string
	Role    secure.Role
	// Handle returns an error only if it has written nothing. The error is then
	// answered as by WriteError.
	Handle func(http.ResponseWriter, *http.Request) error
}

// New returns the handler of all HTTP requests.
func New(backend Backend, options Options) http.Handler {
	return http.NotFoundHandler()
}
