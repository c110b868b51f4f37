# The time of CI

`.ci/run` took 32 to 36 minutes on 32 cores, and was about to gain a build of the previous release, upgrade tests and a second simulator. The limit is 25 minutes,
which is 800 CPU minutes. All figures below are single runs on a busy host.

| Stage | CPU minutes | Limited by |
| --- | --- | --- |
| Release build with the tests | 73 | CPU |
| clang-tidy 14 | About 300, extrapolated from one file | CPU |
| C++ tests | 38, as the sum of their durations | CPU |
| Two profile-guided builds | 70 | CPU |
| Cluster tests | | 5.4 minutes of waiting |
| Independent check | | 11.4 minutes of waiting |

## Compilation

Seconds for five large source files:

| Compiler | `-O2` | `-O1` | `-Og` | `-O0` |
| --- | --- | --- | --- | --- |
| GCC | 33.6 | 31.8 | 29.6 | 30.8 |
| GCC, precompiled library headers | 26.3 | 24.4 | 23.3 | 25.3 |
| Clang | 27.5 | 27.6 | 28.4 | 22.6 |
| Clang, precompiled library headers | 22.1 | 20.2 | 20.9 | 15.4 |

We expected less optimization to halve the time. It saves about a tenth. Clang would not test the compiler that builds releases.

CPU seconds for every 50th source file, with GCC and `-O2`:

| Precompiled | Default garbage collection | None below 1 GB |
| --- | --- | --- |
| Nothing | 25.9 | 25.0 |
| Library headers | 21.2 | **18.0** |
| Those and the generated Protocol Buffers | 20.4 | 18.9 |

The generated headers gain nothing, and each change of a message would then rebuild every file. We chose the library headers and a threshold of 600 MB, since a job may have
only 1.5 GiB. A unity build was not tried: it would merge the anonymous namespaces of unrelated files.

## clang-tidy

No single check was the cause: the slowest took 11%. Version 14 matches every declaration of the system headers and then discards the findings. Version 22, which Debian 12 has,
skips them. One file took 5 s instead of 28, and all files 59 CPU minutes. Every former check stays on. We turned off 12 of the 50 new ones, which had 657 findings, 599 of them
for accesses to an `optional` and for static initializers. We did not examine those one by one.

## Order

The independent check gets 16 cores, and the cluster, library and upgrade tests the other 16. Builds, the linters and the sanitized simulations have no timing assertions, and run beside
them at idle priority. Sanitized tests that use real time run last. The profile-guided build moved to `scripts/check-release`. Its fault tests also run on the ordinary build, so CI loses none.

Bash makes a background job ignore SIGINT, which the tests of interruption send, so each job resets it.

## ThreadSanitizer

`scripts/test-threads` had no report in 548 unit tests and 16 cluster tests, with the two [known false reports](thread-sanitizer.md) removed. One cluster test timed out in its set-up, which
starts 80,000 creates on nodes that served about 840 a second. The script omits that test.
