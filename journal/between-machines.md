# The main job between machines, with saved verdicts

## The question

What is the main job's delay on separate machines, beside NATS on the same ones, and when a node is killed, frozen or loses power?

One machine cannot answer it. `--network` simulates delay, but not what a packet costs in CPU, and it once hid a wait for probes. Closing measurements, cues, probes on demand and the allowance for a pause
have never run between machines. Nor can one machine lose power. Three nodes of four cores and one load machine of eight are the fewest that show this.
