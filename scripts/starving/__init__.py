"""Scenarios in which a large fleet on one machine is short of CPU. `scripts/starve` runs them."""
