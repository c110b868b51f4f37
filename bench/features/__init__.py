"""Times the features outside the main workload. scripts/time-features runs it."""
