# Fixed: `check` passed a count's stretch that a cut stream may have kept up

**Found by** an independent test that cuts the ends of generated traces, in 2 of 1,200.

**How it showed.** Under `at_least: 2` and `for: 300ms`, `check` gave only `clear`, and exited 0.

| Trace | Cause | Fix |
|---|---|---|
| Three hold. One closes 250 ms into the stretch, just as another's stream is cut. | A stretch was left open only if a stream that its witness cites was cut. This one cited the other two. | At the end of a trace, the whole group is asked whether the cut streams' last states would keep the total up. |
| A listed member closes. Two others then hold for 250 ms, until a stream is cut. | Spans stop at that close, so the stretch's `gap` had no place. | `check` adds a `gap` for the time after the spans. |

**What failed.** At first the closed member counted as holding, as an unknown state does elsewhere. Then every file in which one member closed while another held had a `gap`.

**Test.** `TestACountsStretchThatACutStreamMayKeepUpIsNotClear`.
