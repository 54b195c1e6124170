# Of two stretches with one date, only one got a verdict

`bench --rule lasting --network` missed about one true stretch in 3,000, on a quiet machine too. Over loopback it missed none, and the oracle had passed hundreds of seeds.

We suspected the referee, and printed the true changes around each miss. All five that we read were alike. One tower held a channel, and its neighbour took it, left it and took it again within a millisecond or so.
With bounds of 4 ms, both stretches were dated by the first tower's start. The judge took the earlier one for another reading of time that was violated already, and left it out.
So the pair had an alarm at that moment, but it could cite the stretch that had not lasted.

A stretch inside another is left out because its verdict would end the outer one. A verdict of the same date ends nothing, so it is now published.
Before, a run of 200 towers for 6 s missed 17. After, one of 300 for 10 s missed none of 97,178.

## An independent test

The `possible` verdict comes after a `proven` one of the same date, and might have displaced it. On three real nodes, such a stretch stood for 6.9 s beside a pair that had only the proof.
Both were proven in `status` and in a query of their middle, and had the same violated time in reports. With `--alert-proven-only` and a hold of 2 s, the alert fired once and resolved after the end.
