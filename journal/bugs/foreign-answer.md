# Commands succeeded on answers that no node gave

A tester put `--cluster` behind nginx's `return 301`. `rules apply` printed the old version and exited with 0, and `cluster add` added nothing. At a sign-in page, `retire` said `Retired db-1.`, and `report` printed an empty table, which reads as no violations.

**Causes.** Go repeats a `PUT` or `POST` as a `GET` after a 301, 302 or 303, and those paths answer a `GET` with 200. Any 200 counted as a node's. A last line with no newline was dropped in silence.

Reading for the same kind found three more. A gateway's error in JSON with any `code` was taken for a node's final refusal, which would end `poll`. Python did so for the codes that it knows, and counted any 200 as the delivery of its notice that a name has two holders.

**Fix.** Every answer of a node has the header `Skewmon-Api`, and one without it is a failure of that address, after which the next is tried. A redirect is followed only if the method, the last part of the path and the query stay the same, and TLS is not dropped.

- Released nodes send only `Skewmon-Cluster`, so that counts too. They lack it until they have a cluster. `status` is wanted most just then, so it goes by the answer's own `node` field, and a refusal goes by its code fitting its status. Any other read that such a node begins before it has a cluster now fails.
- To send `Skewmon-Cluster: 0` in place of a new header was the first plan. But the docs tell clients to repeat the header of any answer, and one that kept the 0 would never notice another cluster.
- To follow no redirect is simpler, but 307 and 308 work today, and so do reads behind a 301.

**Tests.** `TestAPageThatIsNoNodesIsNoAnswer`, `TestARedirectIsFollowedOnlyIfTheRequestStaysTheSame`, `TestAnEarlierReleasesNodeStillAnswers`, `TestAnAnswerThatEndsInMidLineFails`, and Python's `ForeignAnswerTest`.

**Cost.** 16 bytes an answer. A proxy that strips unknown headers must now pass these on.
