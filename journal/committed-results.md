# Whether a version has a task's result

## The problem

`--stale-on` and a commit must know whether the latest version has each task's result, and a commit needs the earlier result as the origin of its three-way comparison.
Both relied on provenance items, which each command treated differently: a derived publish inherited them unread, a save replaced or removed them, and a whole publish
removed them and blanked the writer's attempt. F535, F542 and F546 followed.

The invariant: only a commit removes the record of a result, and only a comparison of that record with the files says whether the result is present.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Have each command update the writer's item | Every future command must remember to, and a derived publish would have to read the items |
| Compare the attributions with the files, and no more | A save's attribution replaces the task's. An edit and then a deletion leaves no origin, and a file that returns stays absent |
| A digest of the directory in the writer's item | Released versions have none. It gives no origin for each path, and an added file changes it |
| The result's own manifest | `gc` collects it after the commit |
| A second item for each file of each task | Doubles the provenance of every study, and released versions still need the attributions |
| **Keep an attribution under another key when a command displaces it** | An unchanged study has no new item. A result is its writer's attributions and displaced items, in released versions too |

The task's record has the result's file count, which shows an attribution that release 0.3.0 has removed.

## What counts as a change

A file of the result that is absent, or has other content or another mode. A file that was added beside it does not: researchers save plots and curation there,
and each later commit of other tasks would need `--partial`. It is still a conflict when that task itself is committed again.

A discarded task's inputs count towards `--mixed-inputs` while the version has any of its files.

## Costs

A commit and `--stale-on` read the entries and attributions of every committed task, 100 tasks at a time, where they read one item for each task.
A whole publish keeps the record of a task whose directory it removes. So a later commit of that task needs `--replace`, as it did after `publish --remove`.
