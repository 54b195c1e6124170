package join

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Key is a class or a list's item that a state offers, and in its lowest two bits the roles in which it does.
type Key uint32

const bothRoles = rules.RoleA | rules.RoleB

func newKey(value uint32, roles rules.Role) Key { return Key(value<<2) | Key(roles) }
func (k Key) value() uint32                     { return uint32(k >> 2) }
func (k Key) roles() rules.Role                 { return rules.Role(k) & bothRoles }

// meets reports whether two items' keys do.
func (k Key) meets(o Key) bool { return k.value() == o.value() && (k|o).roles() == bothRoles }

// Wild reports whether the key meets every state, even one that has no key.
func (k Key) Wild() bool { return k.value() == uint32(rules.Wild) }

// Keyer finds the keys of one rule's states. Two states match, or fail to evaluate, only if a key of one meets a key of
// the other or is Wild. Keys say more than a page's classes, which know neither roles nor items. It is safe for concurrent use.
type Keyer struct {
	// These are by role. sharing has nothing unless a match needs a shared item.
	matchers [bothRoles]rules.Matcher
	sharing  [bothRoles + 1]*rules.Sharing
}

// NewKeyer returns that of a rule over neighbours or pairs.
func NewKeyer(r *rules.Rule) *Keyer {
	k := &Keyer{}
	for _, role := range []rules.Role{rules.RoleA, rules.RoleB} {
		k.matchers[role], k.sharing[role] = r.NewSharedMatcherAs(role), r.NewSharing(role)
	}
	k.sharing[bothRoles] = r.NewSharing(bothRoles)
	return k
}

// Reach is how far apart the classes of matching states can be.
func (k *Keyer) Reach() rules.Class { return k.matchers[rules.RoleA].Reach() }

// HasItems reports whether the keys are items of lists.
func (k *Keyer) HasItems() bool { return k.sharing[bothRoles] != nil }

// Append adds the keys of one of a view's spells, whose process has the given roles.
func (k *Keyer) Append(keys []Key, v *column.View, spell int, roles rules.Role) []Key {
	class := v.Classes[spell]
	switch {
	case class == rules.Never:
		return keys
	case class == rules.Wild:
	case k.HasItems():
		return k.appendItems(keys, v.Items(spell), roles)
	default:
		return append(keys, newKey(uint32(class), roles))
	}
	state, _ := v.State(spell)
	if k.HasItems() {
		return k.appendItemsAs(keys, state, roles)
	}
	// Under a.owner == b.name, a state has one class as a and another as b.
	for role := rules.RoleA; role <= rules.RoleB; role++ {
		if roles&role == 0 {
			continue
		}
		if class = k.matchers[role].Class(state); class != rules.Never {
			keys = append(keys, newKey(uint32(class), role))
		}
	}
	return keys
}

// appendItemsAs reads a state again, which may be Wild only in a role that its process does not have.
func (k *Keyer) appendItemsAs(keys []Key, state event.State, roles rules.Role) []Key {
	sharing := k.sharing[roles]
	reader := sharing.Borrow()
	defer sharing.Return(reader)
	class, items := reader.Read(state)
	if class == rules.Wild {
		return append(keys, newKey(uint32(class), roles))
	}
	return k.appendItems(keys, items, roles)
}

func (k *Keyer) appendItems(keys []Key, items []rules.Element, roles rules.Role) []Key {
	sided := k.sharing[bothRoles].Flip != 0
	for _, item := range items {
		as := roles
		if sided {
			as &= rules.RoleA << (item / rules.OfB)
		}
		if as != 0 {
			keys = append(keys, newKey(valueOf(item), as))
		}
	}
	return keys
}

// valueOf drops an item's role, and one more bit. What is left is still greater than any class.
func valueOf(item rules.Element) uint32 { return uint32(item &^ rules.OfB >> 1) }
