package client_test

import (
	"net/http/httptest"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestItGoesOnWithANodeThatHasReplacedThoseItWasGiven(t *testing.T) {
	for name, ask := range map[string]func(*client.Client) error{
		"send":  func(c *client.Client) error { return c.Call(t.Context(), "POST", "/v1/events", []byte(line(1)), nil) },
		"watch": func(c *client.Client) error { _, err := c.Status(t.Context(), 0); return err },
	} {
		t.Run(name, func(t *testing.T) {
			backend := withVerdicts(3)
			old, next := httptest.NewServer(api.New(backend, api.Options{})), httptest.NewServer(api.New(backend, api.Options{}))
			defer old.Close()
			defer next.Close()
			c := client.New([]string{old.Listener.Addr().String()}, secure.Client{})
			c.FollowMembers()
			for _, joins := range []*httptest.Server{old, next} {
				address := joins.Listener.Addr().String()
				backend.Update(func(s *apitest.State) {
					s.Nodes = append(s.Nodes, address)
					s.Status.Nodes = append(s.Status.Nodes, api.NodeStatus{Address: address})
				})
				if err := ask(c); err != nil {
					t.Fatal(err)
				}
			}
			old.Close()
			count := 0
			if err := c.Verdicts(t.Context(), client.Query{}, func([]byte) error { count++; return nil }); err != nil || count != 3 {
				t.Errorf("read %d verdicts: %v", count, err)
			}
			if err := ask(c); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestItHearsOfANewcomerFromANodeThatHasJustLeft(t *testing.T) {
	backend := withVerdicts(3)
	old, next := httptest.NewServer(api.New(backend, api.Options{})), httptest.NewServer(api.New(backend, api.Options{}))
	defer old.Close()
	defer next.Close()
	c := client.New([]string{old.Listener.Addr().String()}, secure.Client{})
	c.FollowMembers()
	for _, only := range []*httptest.Server{old, next} {
		backend.Update(func(s *apitest.State) { s.Status.Nodes = []api.NodeStatus{{Address: only.Listener.Addr().String()}} })
		if _, err := c.Status(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
	}
	old.Close()
	if _, err := c.Status(t.Context(), 0); err != nil {
		t.Error(err)
	}
}
