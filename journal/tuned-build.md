# The package's build: LTO and a profile

## The problem

At a host's real rate every request runs cold. Taking the tasks out of a small call gained only 2 to 3% by itself, because each function that a wake-up touches costs about 0.3 µs, even an empty one. So the layout of the code matters more than what it does, and that is the compiler's to choose.

## The choice

`packaging/build-tuned` builds with fat LTO and one codegen unit, runs a trial cluster under the recorded guests and some made-up loads, and builds again with that profile. The package was to use it, and doesn't, for the reason below. Nor do `cargo build --release` and CI.

Committing a profile was only thought about. It would spare one build and the need for `llvm-profdata`, but goes stale with every change, and silently.

## It hasn't been timed, or run to its end

One try, of `dcd6ae87` on a 32-core AMD EPYC VM with no debug information, had 17 minutes. **The instrumented build alone took 16 min 43 s,** with 35 minutes of CPU in all, where a release build takes 3. Its trial cluster had just come up when the time ended.
So the training, the merge and the second build are untried as a whole, and we had guessed four times a release build for all of it. Every figure in the manual is of a plain release build.
