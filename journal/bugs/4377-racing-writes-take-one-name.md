# Bug 4377: on an S3 store that ignores `If-None-Match` only in a race, two backups take one name

Status: open.

Harm: data.

Known issue: If an S3 store honours `If-None-Match` except when two writes race, two backups that are made under one name at the same moment can both succeed, and the name restores as only one of them. The next `backup prune` of the whole store lists the other again. Give each backup a name of its own, as schedules do.

## How it showed

It is what [bug 3080](3080-store-ignores-conditions.md) left. The test below lets a second backup's manifest replace the first's, as such a store would. Both commands succeed, and the name restores as the second (D27). The first isn't lost: the next prune of the whole store lists it again, as `NAME-ID`.

## Why it is left

Conditional writes are the store's only lock. These were only thought about:

| Option | Against it |
|---|---|
| Reading the manifest back | The rival's write can land after that |
| Racing several writes as a probe | It can pass on such a store, and says nothing of a proxy that is added later |
| Each command writes its own claim, and then lists the others' | It rests on listings, which may be stale or short, and a command that is killed holds the name for ever |

## Tests

`a_name_stays_its_backups_though_a_racing_write_is_let_through` is expected to fail.
