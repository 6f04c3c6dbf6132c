# Bug 1201: a backup that the token may not make exits 3

Status: open.

Known issue: `kelpie backup create` with a `viewer` or `vm-host` token is refused, but exits 3 and says to repeat the command, where it should exit 1. Use a `disk-manager` token.

## How it showed

[A check of the promises](../promise-checks.md) ran each of 16 commands with six tokens, on real nodes. Only this refusal had the wrong exit status (C1). No data was given out.

## Cause

By reading, `create` reports this error as an interruption, though no repeat can succeed.

## Tests

None yet.
