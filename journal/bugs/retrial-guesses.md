# Fixed: two searches lost or doubled a witness between them

A tester found it, at 29ccf4dc. A count's stretch was never reported if a member was cut off in it. A witness was lost if one member returned just after another had closed. And 21 of 144 witnesses came twice after a stall.

A retrial guessed what the rule's own search had published, or would. Now each rule keeps marks of its newest 1,024 witnesses, and a retrial drops only those. Under `for` it begins one `for` earlier, and goes on until every stretch that began in its time is decided.

| Tried | Result |
|---|---|
| Let a retrial publish all that is not marked | Not built. After a long silence the marks overflow, and all the others' witnesses would come again. Without `for`, it must still cite the member that returned. |
| Always run on for one `for` | That may be 720 h of double work. |
| Choose stretches by their verdicts' dates | Lost about 1 in 1,300 seeds: a stretch that outlasts a change of members is dated by its last part. |
| Leave certainty out of every mark | Lost a stretch's proof in 3 of 40,000 seeds. |
| Put it in every mark | A witness that began as a member fell silent came twice, `possible` and then `proven`. So it counts only under `for`. That witness stays `possible`, as [one with a late relay](late-relay-proof.md) does: when it is due, the member may as well have died. |

It costs up to 25 KB of checkpoint for each `all` rule. The rule's own search still cites a witness again after a doubt, since an alert must stand on it. A retrial that is due across the upgrade may repeat one. `TestAGroupsVerdictsAgreeWithTrueTime` shows all three.
