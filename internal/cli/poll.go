package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/cli/poll"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

func init() {
	register("poll", "Report for a system that cannot be changed, by asking it over HTTP.", &pollCommand{})
}

type pollCommand struct {
	clusterFlags
	State    string        `required:"" placeholder:"CEL" help:"Makes a state from an answer's JSON 'body' and its 'status', as in {\"leader\": body.role == \"leader\"}."`
	NoAnswer string        `placeholder:"JSON" help:"The state of a target that does not answer. By default that is unknown."`
	Every    time.Duration `default:"250ms" help:"The time between polls. A change that is undone within twice that can pass unseen."`
	Timeout  time.Duration `default:"1s" help:"How long a target has to answer."`
	Post     string        `placeholder:"BODY" help:"Ask by POST, with this body."`
	Header   []string      `sep:"none" placeholder:"'NAME: VALUE'" help:"Add a header to each request. May be repeated."`
	CA       string        `name:"ca" placeholder:"FILE" help:"Trust only these certificates for the targets."`
	Cert     string        `and:"pair" placeholder:"FILE" help:"A certificate to show the targets."`
	Key      string        `and:"pair" placeholder:"FILE" help:"That certificate's key."`
	Targets  []string      `arg:"" name:"NAME=URL" sep:"none" help:"Each process's name, and where to ask it."`
}

func (c *pollCommand) Run(ctx context.Context) error {
	if min(c.Every, c.Timeout) < time.Millisecond {
		return errors.New("--every and --timeout must be at least 1ms")
	}
	targets, err := poll.ParseTargets(c.Targets)
	if err != nil {
		return err
	}
	probe, err := c.probe()
	if err != nil {
		return err
	}
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	config := poll.Config{Targets: targets, Every: c.Every, Probe: probe, Log: log.New(os.Stderr, "", log.LstdFlags)}
	return c.advise(poll.Run(ctx, cluster, config))
}

func (c *pollCommand) probe() (p poll.Probe, err error) {
	p = poll.Probe{Header: http.Header{}, Body: c.Post, Timeout: c.Timeout}
	if p.State, err = poll.Compile(c.State); err != nil {
		return p, fmt.Errorf("--state: %w", err)
	}
	if c.NoAnswer != "" {
		state, err := jsonl.ParseState([]byte(c.NoAnswer))
		if err != nil {
			return p, fmt.Errorf("--no-answer: %w", err)
		}
		p.NoAnswer = string(jsonl.AppendState(nil, state))
	}
	for _, header := range c.Header {
		name, value, found := strings.Cut(header, ":")
		if !found {
			return p, errors.New("--header takes 'NAME: VALUE'")
		}
		p.Header.Add(name, strings.TrimSpace(value))
	}
	settings, err := c.tls()
	p.Transport = poll.NewTransport(settings, poll.Redial(new(net.Dialer).DialContext, c.Every, c.Timeout))
	return p, err
}

func (c *pollCommand) tls() (*tls.Config, error) {
	settings := new(tls.Config)
	if c.CA != "" {
		text, err := os.ReadFile(c.CA)
		if err != nil {
			return nil, fmt.Errorf("--ca: %w", err)
		}
		settings.RootCAs = x509.NewCertPool()
		if !settings.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("--ca: %s holds no certificate in PEM", c.CA)
		}
	}
	if c.Cert != "" {
		certificate, err := tls.LoadX509KeyPair(c.Cert, c.Key)
		if err != nil {
			return nil, fmt.Errorf("--cert and --key: %w", err)
		}
		settings.Certificates = []tls.Certificate{certificate}
	}
	return settings, nil
}
