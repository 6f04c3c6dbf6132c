# Encrypted backups

## The problem

A store saw every byte of every disk. A checksum that anybody can work out also let it change them. And `list` and `prune` were to work with no key, so that a job which only frees space can read nothing.

## What is encrypted

Only the last was built.

| Option | Against it |
|---|---|
| Every file whole, as restic does | No listing or prune without the key |
| Each 64 KiB by itself, so that a prune can thin packs with no key | Worse compression, and the store learns how well each piece compressed |
| `age` for each file | A new dependency, and with public keys anybody can write a file that decrypts |
| **Packs encrypted, and the rest signed** | The store sees names, labels and which blocks changed. Thinning needs the key |

The workspace already has AWS-LC. Each pack's key is derived from its path, so a swapped pack doesn't open, and a random nonce is safe however many packs a fleet writes. A pack's path alone would be no nonce, since a pack is rewritten when it is thinned.

A manifest's signature is inside its contents and not over its path, since a prune with no key may have to put it back from its outcome. That left a hole on paper: a manifest copied to another's path, with a new checksum, still verified. So a manifest must now have its path's name, in every format.

The checksum stays on the outside. A prune can then tell rot with no key, and rot is never reported as a wrong key.

## Keys that change

| Case | First thought | Built |
|---|---|---|
| No key, after encrypted backups | A new plain chain, with a note | Refused. One lost flag in a nightly job would have sent every disk in the clear |
| Another key | A new chain | Refused. It may be the wrong file, which nobody has kept |
| A key, after plain backups | Refused | A new chain, with a note. Nothing is lost by it |
| Restoring a plain backup with a key | Ignore the key | Refused. The store could put a plain backup of its own in an encrypted one's place |

## Its cost

It was timed only at a load of about 200, where rounds differed by half. [The manual](../docs/encryption.md#speed) has the ranges. The command's CPU was the same with and without, since the cipher runs on a third of the bytes that zstd does. Encrypted restores took 0.94, 1.46 and 1.03 times as long as plain ones, and we didn't repeat that on a quiet machine.

## LUKS

This machine's kernel has no device mapper, so the test runs in the test guest, on Debian's kernel and loop devices.
