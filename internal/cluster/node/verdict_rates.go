package node

import (
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/grant"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	// longestVerdictDebt is for how long a team may have to wait once its careless rule is gone.
	longestVerdictDebt = time.Hour
	// A verdict is kept in the log of verdicts, and in the entry that saved its batch.
	verdictCopies = 2
)

// verdictMeter lists the shards that the node led at the last reading. Only leaders charge, so that a verdict is paid for once.
type verdictMeter []*held

// read returns the size of the verdicts that each rule has made since the last call.
func (m *verdictMeter) read(shards []*held) map[string]int64 {
	sizes, before := map[string]int64{}, *m
	*m = nil
	for _, h := range shards {
		if h == nil || !h.Leads() || !h.Ready() {
			continue
		}
		if *m = append(*m, h); slices.Contains(before, h) {
			h.Machine.Verdicts().TakeSizes(sizes)
		} else {
			// It replayed or followed those, or no token paid for them.
			h.Machine.Verdicts().TakeSizes(map[string]int64{})
		}
	}
	return sizes
}

// chargeVerdicts returns the rules that it blamed, by the tokens' hashes.
func (n *Node) chargeVerdicts(meter *verdictMeter) map[string]string {
	grants := n.keyring.Grants()
	if !slices.ContainsFunc(slices.Collect(maps.Values(grants)), (*grant.Grant).PaysForVerdicts) {
		*meter = nil
		return nil
	}
	sizes := meter.read(n.view.Load().held)
	if len(sizes) == 0 {
		return nil
	}
	// A rule that is being removed is only in the second.
	newest, _ := n.Rules()
	inForce, _ := n.RulesInForce()
	return grant.ChargeVerdicts(grants, billsOf(sizes, newest, inForce), min(n.Retention(), longestVerdictDebt), time.Now())
}

// billsOf adds up rules' sizes by their sets, and uses the sizes up.
func billsOf(sizes map[string]int64, files ...*rules.Set) map[string]grant.Bill {
	bills, most := map[string]grant.Bill{}, map[string]int64{}
	for _, file := range files {
		for i := 0; file != nil && i < len(file.Rules); i++ {
			name, set := file.Rules[i].Name, file.Rules[i].Part()
			bill := bills[set]
			if bill.Bytes += verdictCopies * sizes[name]; sizes[name] > most[set] {
				bill.Rule, most[set] = name, sizes[name]
			}
			bills[set] = bill
			delete(sizes, name)
		}
	}
	return bills
}
