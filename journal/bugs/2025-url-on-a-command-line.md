# Bug 2025: other users of a host can take a URL from a tool's command line

Status: open.

Harm: security.

Known issue: A URL on a tool's command line can be seen and used by the host's other users. Mount `/proc` with `hidepid`, or use `--nbd-tls-psk`.

## How it showed

The manual says so, and a review of the stated limits listed it.

## Cause

Whoever has a URL may use it, and Linux shows every process's arguments to all. NBD without TLS carries nothing else that tells clients apart.

## Fix

None has been tried. A URL now ends with [its token](1834-old-customer-keeps-url.md).

## Tests

`a_url_on_a_tools_command_line_is_of_no_use_to_another_user` is an expected failure. A second user finds the URL among a running `qemu-io`'s arguments, and reads what that wrote.
