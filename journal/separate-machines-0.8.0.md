# Version 8 on separate machines

## The question

One machine has no steal that differs between nodes, and no network.

1. Do 12 shared machines of 8 cores carry 600,000 check-ins a second on 10,000,000 vehicles, and how far is that from the limit and from 0.7.0 on the same machines?
2. Does the policy that moves leaders by latency name the machines with real steal, and keep from flapping? Its thresholds were set with stopped processes.
3. Do ticks and cohorts still pay with twelve gateways and dozens of coordinator shards?
