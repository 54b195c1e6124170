# An update took a second pod down

**Found by** an independent test that read the StatefulSet controller's source, and played its part with plain processes.

**How it showed.** With one pod's machine away, an update deleted another pod, and nothing was saved until the first was back.

**Cause.** The pods must start together, so they use the policy `Parallel`. Under it, a rolling update does not look at the other pods, and no disruption budget binds it.

**Fix.** The strategy is `OnDelete`, and the documented loop deletes a pod only while all three are ready. `OrderedReady` would have kept updates automatic, but its first pod never becomes ready alone.

**Cost.** An update takes that loop. No Kubernetes has run it.

**Test.** `TestKubernetesDeletesNoPodWhileAnotherIsAway` reads the manifest.
