"""The parts of scripts/record-traces."""
