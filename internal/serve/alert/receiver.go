package alert

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/dialtime"
)

const (
	postTimeout = 5 * time.Second
	// Alertmanager resolves an alert by itself when it lapses. That would pass an outage of the monitor off as
	// good news, so episodeLapse is long. A trouble lapses after lapseRepeats, since a restart forgets it.
	episodeLapse = 24 * time.Hour
	lapseRepeats = 4
	minLapse     = time.Minute
	// longestRest bounds what Retry-After may ask for.
	longestRest = 10 * time.Minute
	// Alertmanager passes on only what still fires at its group's next turn, which by default
	// comes every five minutes. By default passOnHolds holds are six.
	passOnHolds = 8
)

var errNoAnswer = fmt.Errorf("no answer within %v", postTimeout)

// A redirect would turn the POST into a GET, whose success would mean nothing.
var client = &http.Client{
	// Messages are seldom close enough together for a connection to be worth keeping.
	Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// receiver is somewhere to send episodes.
type receiver struct {
	// name leaves out the path and password, which may be secrets.
	name, url string
	// clockURL, if set, is asked for the receiver's time, which body is then given.
	clockURL string
	body     func(episodes []Episode, now time.Time) any
	// passOn is how long an episode must fire for the receiver to pass it on.
	passOn time.Duration
	// restUntil is when it has asked to be tried again.
	restUntil atomic.Pointer[time.Time]
	// failure says why this node's alerts do not reach it, if they do not.
	failure atomic.Pointer[string]
}

// Message is the body of a webhook's request.
type Message struct {
	Version  int       `json:"version"`
	Episodes []Episode `json:"episodes"`
}

func webhookBody(episodes []Episode, _ time.Time) any { return Message{1, episodes} }

// postableAlert is an item of Alertmanager's POST /api/v2/alerts.
type postableAlert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
}

var alertNames = map[Kind]string{Violated: "SkewmonViolated", Uncertain: "SkewmonUncertain", Waiting: "SkewmonWaiting", Monitor: "SkewmonMonitor", Lost: "SkewmonLost"}

// alertmanagerBody keeps all that changes out of the labels, which identify an
// alert. Alertmanager compares its times with its own clock, so now must be that clock's.
// It keeps the earliest start that it was given, and takes a missing one to equal the end.
func (c *Config) alertmanagerBody(episodes []Episode, now time.Time) any {
	alerts := make([]postableAlert, len(episodes))
	for i, e := range episodes {
		a := postableAlert{
			Labels:       map[string]string{"alertname": alertNames[e.Kind], "rule": e.Rule, "processes": strings.Join(e.Processes, ",")},
			Annotations:  map[string]string{"summary": e.Summary, "since": e.Since.String(), "url": e.URL, "subjects": strconv.Itoa(e.Subjects)},
			GeneratorURL: e.URL,
			StartsAt:     now,
			EndsAt:       now.Add(max(lapseRepeats*c.Repeat, episodeLapse)),
		}
		if e.Kind == Monitor {
			a.Labels = map[string]string{"alertname": alertNames[e.Kind], "node": e.Node, "trouble": e.Reason}
			a.EndsAt = now.Add(max(lapseRepeats*c.Repeat, minLapse))
		}
		if !e.aboutOne() {
			delete(a.Labels, "processes")
		}
		if e.Likely != nil {
			a.Labels["likely"] = strconv.FormatBool(*e.Likely)
		}
		if e.Storm {
			a.Labels["storm"] = "true"
		}
		if e.Storm || e.Kind == Violated && e.Likely == nil {
			// With the labels of an older episode, it would be no news.
			a.Labels["episode"] = e.ID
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
		maps.Copy(a.Labels, e.Labels)
		maps.Copy(a.Annotations, e.Annotations)
		alerts[i] = a
	}
	return alerts
}

var urlSeparator = regexp.MustCompile(`(?i),[\s,]*(https?://|$)`)

// splitURLs parts lists at commas, but not at those within a URL.
func splitURLs(lists []string) (urls []string) {
	for _, list := range lists {
		urls = append(urls, strings.Split(urlSeparator.ReplaceAllString(list, "\x00$1"), "\x00")...)
	}
	return slices.DeleteFunc(urls, func(u string) bool { return u == "" })
}

func (c *Config) receivers() ([]*receiver, error) {
	var list []*receiver
	alertmanagers := splitURLs(c.Alertmanagers)
	for i, raw := range slices.Concat(alertmanagers, splitURLs(c.Webhooks)) {
		r := &receiver{name: "webhook", url: raw, body: webhookBody}
		if i < len(alertmanagers) {
			base := strings.TrimSuffix(raw, "/")
			r = &receiver{name: "alertmanager", url: base + "/api/v2/alerts", clockURL: base + "/-/healthy", body: c.alertmanagerBody, passOn: passOnHolds * c.Hold}
		}
		host := webHost(raw)
		if host == "" {
			return nil, fmt.Errorf("each --%s must be a URL that starts with http:// or https://", r.name)
		}
		r.name += " " + host
		// Two with one URL would overwrite each other's progress.
		if !slices.ContainsFunc(list, func(other *receiver) bool { return other.url == r.url }) {
			list = append(list, r)
		}
	}
	return list, nil
}

// key is where the receiver's progress is kept in the replicated store.
func (r *receiver) key() string { return fmt.Sprintf("alert/%.16x", sha256.Sum256([]byte(r.url))) }

// refusal is the HTTP status of an answer that is no success.
type refusal int

func (r refusal) Error() string { return fmt.Sprintf("it answered %d", int(r)) }

func (r *receiver) send(ctx context.Context, episodes []Episode) error {
	now, err := r.now(ctx)
	if err != nil {
		return err
	}
	body, err := json.Marshal(r.body(episodes, now))
	if err != nil {
		return err
	}
	status, header, err := exchange(ctx, http.MethodPost, r.url, body)
	if err == nil && status/100 != 2 {
		err = refusal(status)
		r.restUntil.Store(new(time.Now().Add(min(retryAfter(header), longestRest))))
	}
	return err
}

func (r *receiver) resting(now time.Time) bool {
	until := r.restUntil.Load()
	return until != nil && now.Before(*until)
}

// retryAfter reads seconds, or a date on the receiver's own clock.
func retryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if until, err := http.ParseTime(value); err == nil {
		now, err := http.ParseTime(header.Get("Date"))
		if err != nil {
			now = time.Now()
		}
		return until.Sub(now)
	}
	seconds, _ := strconv.ParseUint(value, 10, 32) // It is 0 if there is none, and the most if it is more.
	return time.Duration(seconds) * time.Second
}

// now reads the receiver's clock from the date that any HTTP answer has. That is
// rounded down, so an alert which ends then has ended.
func (r *receiver) now(ctx context.Context) (time.Time, error) {
	if r.clockURL == "" {
		return time.Now(), nil
	}
	_, header, err := exchange(ctx, http.MethodGet, r.clockURL, nil)
	if date, dateErr := http.ParseTime(header.Get("Date")); dateErr == nil {
		return date, nil
	}
	return time.Now(), err
}

func exchange(ctx context.Context, method, address string, body []byte) (status int, _ http.Header, _ error) {
	ctx, cancel := dialtime.WithTimeoutCause(ctx, postTimeout, errNoAnswer)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return 0, nil, withoutURL(err)
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return 0, nil, withoutURL(err)
	}
	return response.StatusCode, response.Header, response.Body.Close()
}

// webHost returns the host of an http or https URL, and otherwise nothing.
func webHost(raw string) string {
	if u, err := url.Parse(raw); err == nil && (u.Scheme == "http" || u.Scheme == "https") && !strings.Contains(u.Host, ",") {
		return u.Host
	}
	return ""
}

func withoutURL(err error) error {
	if e, ok := errors.AsType[*url.Error](err); ok {
		return e.Err
	}
	return err
}
