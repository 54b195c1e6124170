package node

import (
	"context"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Only the newest version can be pending, and the next replaces it. So a change of one set while another's is pending
// makes two versions: one without that other change, and one that postpones it again. They share an entry
// in every shard, so no crash parts them, and nothing is judged between them.

// interim is the rules that apply until a pending change does.
type interim struct {
	Source []byte
	Limits entry.Limits
}

// ApplyBeforePending implements api.Backend.
func (n *Node) ApplyBeforePending(ctx context.Context, now, later *rules.Set, ifVersion uint64, without ...int) (api.RulesVersion, error) {
	// Its rules are all among those in force or among the later ones, so only its size can be a new mistake.
	first, err := n.planChange(ctx, now, without)
	if err != nil {
		return api.RulesVersion{}, err
	}
	change, err := n.planChange(ctx, later, without)
	if err != nil {
		return api.RulesVersion{}, err
	}
	change.IfVersion, change.Meanwhile = ifVersion, &interim{first.Source, entry.Limits{Epsilon: now.Epsilon, MaxDrift: now.MaxDrift}}
	return n.makeChange(ctx, change)
}

// precede returns the versions to propose for one that is dated. That stands alone if the pending change has come due meanwhile.
func (i *interim) precede(next entry.Rules, current shard.Rules) ([]entry.Rules, error) {
	if i == nil || !next.Replaces {
		return []entry.Rules{next}, nil
	}
	if next.Leap > 0 {
		return nil, api.Errorf(api.CodeBadInput, "a shard has yet to answer since the restore, so another set's change cannot stay pending: apply that set without a date")
	}
	now, later := next, next
	now.Source = i.Source
	later.Version, later.From, later.Outgoing, later.Pending, later.Replaces = next.Version+1, current.From, i.Limits, true, false
	return []entry.Rules{now, later}, nil
}
