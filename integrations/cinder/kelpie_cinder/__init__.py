"""Kelpie's volume driver for OpenStack Cinder. Only `driver` needs Cinder."""
