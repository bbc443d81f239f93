"""Faults on real processes, and a checker of what they did. See docs/guarantees.md."""
