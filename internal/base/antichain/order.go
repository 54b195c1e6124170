package antichain

// Order is a partial order of items, to which links are added. Each item precedes the later ones of its owner.
type Order struct {
	network *network
	items   []Item
}

// NewOrder returns that of items whose IDs are their indexes.
func NewOrder(items []Item) *Order { return &Order{newNetwork(items), items} }

// Link records that one item precedes another.
func (o *Order) Link(end, start int) { o.network.link(end, start) }

// Heaviest returns a heaviest antichain.
func (o *Order) Heaviest() []Item { return o.network.antichain(o.items) }
