"""The parts of scripts/worst-day."""
