package client

import (
	"errors"
	"net/http"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// strangerError is the answer of another cluster's node. It does not unwrap to the
// refusal, which would be final, since the next address may be of the right cluster.
type strangerError struct {
	node    string
	refusal *api.Error
}

func (e strangerError) Error() string { return e.node + ": " + e.refusal.Message }

func isStranger(err error) bool { return errors.As(err, new(strangerError)) }

// meet learns the cluster from an answer, unless that says that the request was not for it.
func (c *Client) meet(response *http.Response) error {
	if response.StatusCode == http.StatusMisdirectedRequest {
		return nil
	}
	id, err := api.ClusterOf(response.Header)
	if err != nil {
		return err
	}
	return c.cluster.Meet(id)
}

// strangers counts the nodes in a row that were another cluster's.
type strangers struct{ nodes, run int }

// count takes each node's failure in turn, and makes it final once all have been strangers.
func (s *strangers) count(err error) error {
	stranger, ok := errors.AsType[strangerError](err)
	if !ok {
		s.run = 0
		return err
	}
	s.run++
	if s.run < s.nodes {
		return err
	}
	return stranger.refusal
}
