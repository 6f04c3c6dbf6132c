# Bug 2025: other users of a host can take a URL from a tool's command line

Status: open.

Harm: security.

Known issue: A URL on a tool's command line can be seen and used by the host's other users. Mount `/proc` with `hidepid`, or use `--nbd-tls-psk`. No test repeats it.

## How it showed

The manual says so, and a review of the stated limits listed it. It wasn't tried.

## Cause

Whoever has a URL may use it, and Linux shows every process's arguments to all. NBD without TLS carries nothing else that tells clients apart.

## Fix

None has been tried. A URL now ends with [its token](1834-old-customer-keeps-url.md).

## Tests

None.
