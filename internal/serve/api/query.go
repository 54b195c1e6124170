package api

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// query reads a request's parameters, and keeps the first mistake in them.
type query struct {
	url.Values
	err error
}

// checkParameters refuses unknown ones: a misspelt filter or cursor would
// otherwise give a wrong answer that looks right.
func checkParameters(r *http.Request, known []string) error {
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return Errorf(CodeBadInput, "the query is malformed: %v", err)
	}
	for name := range values {
		if !slices.Contains(known, name) {
			return Errorf(CodeBadInput, "there is no parameter %q; use %s", name, cmp.Or(strings.Join(known, ", "), "none"))
		}
	}
	return nil
}

func parseQuery(r *http.Request) *query { return &query{Values: r.URL.Query()} }

func (q *query) fail(format string, args ...any) {
	if q.err == nil {
		q.err = Errorf(CodeBadInput, format, args...)
	}
}

// parameter parses the named parameter, or returns otherwise if it is absent.
func parameter[T any](q *query, name, want string, otherwise T, parse func(string) (T, error)) T {
	if q.Get(name) == "" {
		return otherwise
	}
	value, err := parse(q.Get(name))
	if err != nil {
		q.fail("%s is %q; it must be %s", name, q.Get(name), want)
	}
	return value
}

func (q *query) number(name string, otherwise uint64) uint64 {
	return parameter(q, name, "a whole number", otherwise, func(s string) (uint64, error) { return strconv.ParseUint(s, 10, 64) })
}

// flag takes a name with no value for true.
func (q *query) flag(name string) bool {
	return parameter(q, name, "true or false", q.Has(name), strconv.ParseBool)
}
