# The image had no `/tmp`

**Found by** an independent test that read the Dockerfile, and ran the commands with no temporary folder.

**How it showed.** `check` failed on a million events, and `demo` at once.

**Fix.** The image has the folder, and the pods, whose root is read-only, mount one. No container engine has built it.

**Test.** `TestTheImageHasATemporaryFolder` reads the Dockerfile.
