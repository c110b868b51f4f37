# The event loop and peer connections

## epoll instead of Asio

The loop is written on epoll. This was decided from the requirements, without a measurement of Asio:

- Timers must start and cancel without a system call. Asio sets a timerfd when the earliest timer changes.
  Here the next deadline is the timeout of `epoll_pwait2`. A start and cancel takes 52 to 61 ns.
- A forked child must be able to destroy inherited transports without touching the shared epoll instance.
- A connection moves from the handshake thread to the node's loop with its TLS state.
- Datagrams need `recvmmsg`, `sendmmsg` and control messages, which Asio does not wrap.

A busy iteration costs one `epoll_pwait2`, one `recvmmsg` for each ready queue and one `sendmmsg`. A peer
message costs one `send` and one `recv`. With TLS and both loop iterations, a lone 200-byte message takes 12 to
14 us over both ends (`runtime_benchmark`, loaded host). The messages of one iteration share that cost.

## Recovery from a partition

TCP doubles its retransmission timeout, so after a 10 s cut a connection can stay silent for seconds more.
`TCP_USER_TIMEOUT` ends an urgent connection after 700 ms. The node then starts a connect every 100 ms, and
keeps the earlier attempts: a short connect timeout instead would never succeed over a long round trip. The
expected recovery is 150 ms plus a handshake after a long cut, and up to 400 ms after a cut shorter than
700 ms. This is not measured: the development kernel has no netem.
