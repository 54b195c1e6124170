# A contested name was clear with a partner that reported late

An independent test of the clients found it. Two live processes held one name of a pattern. Another member ran all that time, but its first events were saved afterwards, and their pair
was `clear` for the contested time. A contest marked only the predicates that were running.

The detector already remembered each name's contests, for other shards. A new predicate, and an `all` rule that seats a new member, now take them from there.
`TestAContestCoversAPartnerWhoseFirstEventsComeAfterIt` shows it.
