# The package's build: LTO and a profile

## The problem

At a host's real rate every request runs cold. Taking the tasks out of a small call gained only 2 to 3% by itself, because each function that a wake-up touches costs about 0.3 µs, even an empty one. So the layout of the code matters more than what it does, and that is the compiler's to choose.

## The choice

`packaging/build-tuned` builds with fat LTO and one codegen unit, runs a trial cluster under the recorded guests and some made-up loads, and builds again with that profile. The package was to use it, and doesn't, for the reason below. Nor do `cargo build --release` and CI.

Committing a profile was only thought about. It would spare one build and the need for `llvm-profdata`, but goes stale with every change, and silently.

## It takes 0.78 to 0.84 of the CPU

A first try, of `dcd6ae87`, ran out of time after 17 minutes, as its instrumented build ended. We had guessed four times a release build for all of it.
The script then ran whole at 7e74afa0, with no debug information, on a 32-core VM at a load of 60 to 220: **38 minutes, and 65 of CPU.**

Both builds then ran at the same time, on the same four cores of that busy machine. Each had six nodes on tmpfs, and eight disks of 16 MiB under `kelpie bench --mix 4k --rate 3300` for 20 s. The time is that of the nodes' threads.

| Seed | Plain release, µs for an I/O | LTO and a profile | |
|--:|--:|--:|--:|
| 11 | 274 | 230 | 0.84 |
| 12 | 307 | 240 | 0.78 |
| 13 | 267 | 225 | 0.84 |

**That flatters it,** since the training has the same mix at the same rate, with other seeds and disks. LTO and the profile weren't timed apart, and nor were the main number or the recorded guests.

The audit hasn't been run on that binary, so the package is still a plain release build, as is every figure in the manual.
