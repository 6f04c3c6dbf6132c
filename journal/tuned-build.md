# The package's build: LTO and a profile

## The problem

At a host's real rate every request runs cold. Taking the tasks out of a small call gained only 2 to 3% by itself, because each function that a wake-up touches costs about 0.3 µs, even an empty one. So the layout of the code matters more than what it does, and that is the compiler's to choose.

## The choice

`packaging/build-tuned` builds with fat LTO and one codegen unit, runs a trial cluster under the recorded guests and some made-up loads, and builds again with that profile. The package uses it. `cargo build --release` and CI don't, since it takes far longer.

Committing a profile was only thought about. It would spare one build and the need for `llvm-profdata`, but goes stale with every change, and silently.
