"""The drives, clusters, guests and trials of `scripts/power-cuts`."""
