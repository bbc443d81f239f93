# When a scoring job is done

## The problem

A scoring job inferred from a vote whether its `--out` was one folder. Most nodes had to see a mark, and the machines of a `--local-parts`
job each made a folder and looked for each other's marks. Each of several fixes added a case to that vote, and the last case could not be decided:
with one mounted machine among three, the nodes see exactly what they see when each is meant to have its own folder. The job then ended with
status 0, and two thirds of its answers lay under mount points. Nothing ever read a part back either, so a part that was damaged while it was
staged was published.

## The options

| Option | Result |
|---|---|
| Compare the kinds of file system | Not built. It stalls a machine whose own folder is on a network volume, and misses a file server. |
| Remember that a root was once shared | Not built. It does nothing for the first job. |
| Ask: one folder by default, and `--local-answers` for a folder on each machine | **Chosen.** It breaks the commands that relied on own folders, which are now refused with the option's name. |
| Have one node read every part back | Not built. One machine's link would bound a job of any size. |
| Have any other machine than its writer check each part's hash, and one node list them all | **Chosen.** |
| Check each part as soon as it is staged | Not built. A part can be written again with other types of ids while its first file is being checked. |

## The design

- One node makes the folder and leaves a mark. The job begins once one node of another machine has seen that mark. Nobody counts the rest, and
  a machine that has files and lacks the mark is waited for.
- A writer reports the hash of each part, and notes it with its own machine's name beside the part, for later leaders.
- Once all parts are staged, the nodes share out the checks. A part that is missing or differs is scored again, and eight failures of one
  part fail the job. So no damaged part becomes visible.
- After the parts have been moved into sight, one node lists the folder. Only if it sees every part does it stage `_SUCCESS`.

`sharing.rs` went, with the majorities and the count of absent voters. So did the removal of a lost part's note, which needed the right to delete.

## The cost

Every part is read twice more: by its writer, from the page cache, and by its checker. A job waits while only one machine of several is up,
even if it writes to a bucket. With `--local-answers`, and in a cluster of one machine, a part is checked on its own machine.
