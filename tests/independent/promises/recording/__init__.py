"""Runs a cluster, its clients and its faults, and writes the history."""
