"""The steps of a benchmark on several machines. See docs/benchmark.md."""
