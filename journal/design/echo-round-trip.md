# Judging a window against a bare echo

A fixed `--round-trip-ms` cannot follow a network whose p99 changes from window to window. So each generator machine sends an echo
during the load, from a process of its own to `ridgeway-bench echo-server`.

- An echo through a node's port would include the node's own queue, and so excuse it.
- A round trip counts from the actual send time, and a lost request is in no percentile. Counting from the scheduled time, or a
  loss as 10 s, would raise the allowance.
- Without the files of an echo alone there is no cap, so the echo is then reported and raises no limit.

It was tested on loopback only.
