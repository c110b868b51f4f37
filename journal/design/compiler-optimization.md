# Link-time and profile-guided optimization

## Problem

A node's user-space profile is flat, and much of its code runs with cold caches. The guess was that
link-time optimization (LTO) and profile-guided optimization (PGO) would remove a large part of it.

## Method

GCC 12.2 on an idle virtual machine with 32 AMD EPYC cores, at commit 14000e9: 16 pinned nodes, 15
pinned generators, 4M entries, 25,000 clients and seed 1. Each run has a new cluster and starts
directly after the load. The variants alternate, three runs each. User and system time come from
`/proc/PID/stat`, over the last 4 s of steady traffic. No run had a wrong answer.

`scripts/train-profile` trains on other data: seed 7919, 700,000 entries, 600 clients and 4 nodes,
with `peak`, `lookup-batch`, `list`, `create` and `rename`.

"O3" is LTO with `-O3 -fno-plt -fvisibility=hidden`. Those three were not measured separately.

## Below saturation

Runs of 6 s, in µs for each operation. `lookup` at 600,000/s:

| Build | Node user | Node system | Generator user | Generator system |
| --- | --- | --- | --- | --- |
| `-O2` | 5.59, 5.64, 5.44 | 12.22, 11.92, 12.16 | 6.13, 5.92, 5.75 | 12.09, 11.92, 11.84 |
| LTO | 5.48, 5.72, 5.43 | 12.07, 12.39, 11.87 | 5.81, 5.95, 5.21 | 12.24, 12.41, 12.43 |
| O3 | 5.34, 5.42, 5.22 | 12.08, 12.00, 12.02 | 5.76, 5.34, 5.47 | 11.99, 12.23, 12.19 |
| PGO | 5.40, 5.32, 5.35 | 11.94, 12.04, 12.25 | 5.54, 5.77, 5.94 | 12.01, 12.22, 11.88 |
| PGO and LTO | 5.19, 5.34, 4.97 | 12.02, 11.74, 11.87 | 5.58, 5.49, 5.35 | 12.35, 12.22, 11.81 |

`peak` at 400,000/s:

| Build | Node user | Node system | Generator user | Generator system |
| --- | --- | --- | --- | --- |
| `-O2` | 11.89, 11.92, 11.42 | 18.25, 17.87, 17.42 | 8.92, 9.09, 8.62 | 15.28, 15.23, 15.08 |
| LTO | 11.64, 11.18, 11.28 | 18.27, 18.29, 17.60 | 8.94, 8.82, 8.18 | 15.25, 15.38, 15.71 |
| O3 | 11.38, 11.24, 11.10 | 17.74, 17.45, 18.33 | 8.69, 8.83, 8.52 | 15.11, 15.10, 15.31 |
| PGO | 10.75, 11.03, 10.98 | 17.69, 17.60, 17.85 | 8.52, 8.59, 8.37 | 14.87, 15.02, 15.00 |
| PGO and LTO | 10.63, 10.31, 10.39 | 17.86, 18.51, 18.53 | 8.62, 8.70, 8.23 | 15.32, 15.14, 15.21 |

PGO with LTO removes 13% of a node's median user time in `peak` and 7% in `lookup`. That is only 2
to 3% of the total, which at first seemed too little for the build time. But below saturation the
loop's fixed costs hide part of a gain, so a second series measured saturation.

## At saturation

`peak` for 8 s. Every run is overloaded and far outside the SLO. The `-O2` runs at 900,000/s had 2,
2 and 1 failed requests, and the others had none.

| Offered rate | Build | Achieved, 1,000/s | Node user | Node system | Generator user | Generator system |
| --- | --- | --- | --- | --- | --- | --- |
| 700,000/s | `-O2` | 687, 692, 690 | 8.45, 8.43, 8.46 | 13.73, 13.51, 13.83 | 8.61, 8.67, 8.58 | 11.95, 11.70, 11.84 |
| 700,000/s | PGO and LTO | 699, 688, 693 | 7.71, 8.08, 7.69 | 13.71, 14.14, 13.98 | 7.73, 8.38, 7.73 | 11.80, 12.33, 12.13 |
| 900,000/s | `-O2` | 724, 706, 712 | 8.22, 8.27, 8.24 | 12.92, 13.40, 13.26 | 8.58, 8.43, 8.31 | 11.04, 11.78, 11.68 |
| 900,000/s | PGO and LTO | 755, 726, 754 | 7.24, 7.68, 7.22 | 13.06, 13.33, 13.04 | 7.53, 8.28, 7.58 | 11.35, 11.31, 11.33 |

At 900,000/s the three pairs gain 4.3%, 2.8% and 5.9%.

## Cost

| Build | CPU seconds, without ccache | Text of `ridgewayd`, MB |
| --- | --- | --- |
| `-O2` | 1,753 | 3.77 |
| LTO | 1,475 | 2.88 |
| O3 | Not timed separately | 3.21 |
| Instrumented, with LTO | 2,113 | 10.50 |
| PGO, after the training | 1,697 | 4.02 |
| PGO and LTO, after the training | 1,897 | 3.36 |

The training took 35 s. All three builds and the training take 270 s on 32 cores, and by their CPU
time about 50 minutes on 2.

## Decision

`scripts/build` uses PGO with LTO for `ridgewayd` and `ridgeway-bench`. It builds them in a separate
directory and copies them, so the tests, clang-tidy and the client libraries keep their flags.
`scripts/demo` and `scripts/test` skip the step, and so does `scripts/build` with fewer than 8 jobs,
where 5% does not justify the build time. LTO alone gains 2 to 5% of a node's user time, and
O3 at most 3% more, with overlapping ranges for `peak`, so O3 is not used. O3 with PGO was not tried.

The node and the generators end with `_Exit` or `_exit`, which write no profile.
`cmake/profile_dump.cc` wraps both in the instrumented build.
