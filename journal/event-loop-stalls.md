# Two stalls of the event loop: route changes and the text log

## A rename above many routes

A rename above 24 directories of 1,024 fragments each blocked every node for 0.9 s. For each changed route, `RouteTable` scanned all
reports of its directory four times, twice comparing prefixes. Resolving a directory searched them again for each fragment.

A directory now has an ordered index of its reports and a count for each prefix, so a change is logarithmic. In one run with 8 nodes on a
host with a load average near 70, the longest task took 94 ms, the slowest unrelated lookup 137 ms, and no leader was deposed.

What remains: one map delta can hold 1 MiB of routes and is applied in one task. Smaller deltas were not tried. Installing a map snapshot,
and encoding a scope after a change, are still linear in the number of routes.

## The text log

| Option | Problem |
| --- | --- |
| `O_NONBLOCK` on standard error | No effect on a regular file, and it changes a descriptor that other processes share |
| spdlog's asynchronous logger | Bounded in lines and not in bytes, and its flush does not wait, so a fatal error's line could be lost |
| A sink with a 1 MiB queue and its own thread | Chosen. It counts dropped lines, and an exit waits up to 2 s for it |

Lines that are queued when the process aborts or is killed are lost.
