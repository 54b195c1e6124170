# After an upgrade, a home took events that a dropped rule would never judge

**Found by** an independent test of this release's upgrade, on two shards. Rules over all were removed on the sixth release, while a listed member was cut off. After the upgrade its backlog was acknowledged, and never judged. Either release alone refuses it.

**Cause.** This release closes a dropped rule's time only for its members, and knows those from the changes that it has listed. The sixth release's checkpoint lists none.

**Fix.** Up to the last change that the sixth release took, such time closes for every name, as it did under that release.

**Test.** `TestTimeThatAChangeOnTheSixthReleaseEndedIsClosedAfterAnUpgrade`.
