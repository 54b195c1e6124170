package alert

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	postTimeout = 5 * time.Second
	// lapseRepeats is how many repeats Alertmanager may miss before it resolves
	// an alert by itself. minLapse outlasts a failover.
	lapseRepeats = 4
	minLapse     = time.Minute
)

// A redirect would turn the POST into a GET, whose success would mean nothing.
var client = &http.Client{
	Timeout:       postTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// receiver is somewhere to send episodes.
type receiver struct {
	// name leaves out the path and password, which may be secrets.
	name, url string
	body      func(episodes []Episode, now time.Time) any
}

// Message is the body of a webhook's request.
type Message struct {
	Version  int       `json:"version"`
	Episodes []Episode `json:"episodes"`
}

func webhookBody(episodes []Episode, _ time.Time) any { return Message{1, episodes} }

// postableAlert is an item of Alertmanager's POST /api/v2/alerts.
type postableAlert struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt"`
	EndsAt      time.Time         `json:"endsAt"`
}

var alertNames = map[Kind]string{Violated: "SkewmonViolated", Uncertain: "SkewmonUncertain", Waiting: "SkewmonWaiting"}

// alertmanagerBody keeps all that changes out of the labels, which identify an
// alert. It starts now, since a process's clock may be hours off: Alertmanager keeps
// the earliest start that it was given, and takes a missing one to equal the end.
func (c *Config) alertmanagerBody(episodes []Episode, now time.Time) any {
	alerts := make([]postableAlert, len(episodes))
	for i, e := range episodes {
		a := postableAlert{
			Labels:      map[string]string{"alertname": alertNames[e.Kind], "rule": e.Rule, "processes": strings.Join(e.Processes, ",")},
			Annotations: map[string]string{"summary": e.Summary, "since": e.Since.String(), "subjects": strconv.Itoa(e.Subjects)},
			StartsAt:    now,
			EndsAt:      now.Add(max(lapseRepeats*c.Repeat, minLapse)),
		}
		if e.Storm {
			a.Labels["storm"], a.Labels["processes"] = "true", ""
		}
		if e.Kind == Violated {
			a.Annotations["proven"], a.Annotations["possible"] = strconv.FormatUint(e.Proven, 10), strconv.FormatUint(e.Possible, 10)
		}
		if e.Cursor != "" {
			a.Annotations["cursor"] = e.Cursor
		}
		if e.Status == resolved {
			a.EndsAt = now
		}
		alerts[i] = a
	}
	return alerts
}

func (c *Config) receivers() ([]receiver, error) {
	var list []receiver
	for i, raw := range slices.Concat(c.Alertmanagers, c.Webhooks) {
		r := receiver{"webhook", raw, webhookBody}
		if i < len(c.Alertmanagers) {
			r = receiver{"alertmanager", strings.TrimSuffix(raw, "/") + "/api/v2/alerts", c.alertmanagerBody}
		}
		u, err := url.Parse(raw)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("each --%s must be a URL that starts with http:// or https://", r.name)
		}
		r.name += " " + u.Host
		list = append(list, r)
	}
	return list, nil
}

// key is where the receiver's progress is kept in the replicated store.
func (r *receiver) key() string { return fmt.Sprintf("alert/%.16x", sha256.Sum256([]byte(r.url))) }

func (r *receiver) send(ctx context.Context, episodes []Episode, now time.Time) error {
	body, err := json.Marshal(r.body(episodes, now))
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return withoutURL(err)
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return withoutURL(err)
	}
	if response.StatusCode/100 != 2 {
		err = fmt.Errorf("it answered %d", response.StatusCode)
	}
	return errors.Join(err, response.Body.Close())
}

func withoutURL(err error) error {
	if e, ok := errors.AsType[*url.Error](err); ok {
		return e.Err
	}
	return err
}
