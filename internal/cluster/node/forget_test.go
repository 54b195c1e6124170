package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	podRules = "epsilon: 5ms\nrules: [{name: clash, over: pairs, processes: ['pod-*'], when: a.channel == b.channel}]"
	pods     = 8
)

// life is one incarnation of each pod, in which all share a channel.
func life(incarnation int) (text string) {
	for i := range pods {
		process, at, rest := fmt.Sprint("pod-", i), incarnation*2_000_000, fmt.Sprintf(`"incarnation":%d,`, incarnation)
		text += event(process, 1, at, rest+`"state":{"channel":1}`) + event(process, 2, at+50_000, rest+`"last":true`)
	}
	return text
}

// One shard is so busy that it forgets the pods, while the other keeps its own and its copies.
func TestShardsThatForgetAtDifferentTimesRepeatAndLoseNothing(t *testing.T) {
	t.Parallel()
	for busy := range 2 {
		m := plan(t, 1, 2, podRules)[0]
		m.config.Disk = 1 << 20
		startAll([]*member{m})
		homes, flood, pod := placement.NewPlan(m.config.Rules, 2), "flood", 0
		for homes.Home(flood) != busy {
			flood += "1"
		}
		for homes.Home(fmt.Sprint("pod-", pod)) != busy {
			pod++
		}
		m.send(life(1))
		m.verdicts(client.Query{})
		seq := 1
		await.Until(t, "the busy shard to forget", func() bool {
			m.send(lines(flood, seq, seq+1999))
			seq += 2000
			body, err := m.Events(t.Context(), fmt.Sprint("pod-", pod))
			if err == nil {
				body.Close()
			}
			return strings.Contains(fmt.Sprint(err), "has left")
		})
		m.stop()
		startAll([]*member{m})
		m.verdicts(client.Query{})
		m.send(life(2))
		m.verdicts(client.Query{})
		if found := m.metric(`skewmon_verdicts_total{certainty="proven"`); found != pods*(pods-1) {
			t.Errorf("with shard %d busy, two lives gave %v violations", busy, found)
		}
	}
}

func TestNamesAreForgottenInEveryShardAndMayRestart(t *testing.T) {
	t.Parallel()
	m := plan(t, 1, 4, podRules)[0]
	m.config.Retain = time.Second
	startAll([]*member{m})
	for incarnation := 1; incarnation <= 2; incarnation++ {
		m.send(life(incarnation))
		err := m.settle(func(ctx context.Context) error {
			return m.Verdicts(ctx, client.Query{}, func(line []byte) error {
				v, _, err := jsonl.ParseVerdict(line)
				if err == nil && len(v.Intervals) > 0 && v.Intervals[0].Incarnation != uint64(incarnation) {
					t.Errorf("incarnation %d gave %s", incarnation, line)
				}
				return err
			})
		})
		// Retention may overtake the read, which must then say so.
		if refusal, ok := errors.AsType[*api.Error](err); err != nil && (!ok || refusal.Code != api.CodeExpired) {
			t.Fatal(err)
		}
		await.Until(t, "the names to be forgotten", func() bool {
			s, err := m.Status(t.Context(), 1)
			return err == nil && s.Counts.Processes == 0 && s.Counts.Events == uint64(2*pods*incarnation)
		})
		// One shard's verdicts may expire while a read waits for another's, so they are counted as published.
		all, proven := m.metric(`skewmon_verdicts_total{certainty="p`), m.metric(`skewmon_verdicts_total{certainty="proven"`)
		if want := float64(incarnation * pods * (pods - 1) / 2); all != want || proven != want {
			t.Fatalf("%d lives gave %v violations, of which %v are proven", incarnation, all, proven)
		}
		err = m.settle(m.sending(life(incarnation)))
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeSealed || !strings.Contains(refusal.Message, "start one higher") {
			t.Errorf("a resend gave %v", err)
		}
		_, err = m.Events(t.Context(), "pod-0")
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeExpired {
			t.Errorf("a read gave %v", err)
		}
	}
}
