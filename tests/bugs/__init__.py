"""Reproductions of bugs on the real program. CONTRIBUTING.md says how to add one."""
