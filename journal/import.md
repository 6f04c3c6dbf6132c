# An import that is cut off

**The problem.** `disk import` created the disk and then filled it. The audit killed the node that an import went through: the
command exited 3, its repeat found the name taken, and the disk read as zeros from where the copy had stopped.

**Now** it fills a draft under another name, and clones that. Cloning was the one command that already made a name and its contents
in a single step, so no protocol changed. The price is the flattening that follows: the data is written twice, and takes twice its
space until the draft is freed. The time that this adds wasn't measured.

**Only thought about.**

- Leaving the clone unflattened. It would show a parent that nobody made, and keep the image's space however much was overwritten.
- A rename, or an "importing" state in the catalog. Either would save the second copy, and is the way to go if imports must be
  faster. A rename crosses two shards, and a state has to be honoured by every command and front end.
