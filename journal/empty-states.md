# States that are empty, have gone back, or are another run's

## The problem

A shared folder that is not mounted is an empty folder. A replaced node that started before its mount founded a second cluster there.
It confirmed changes that were then lost, and served a revoked admin. A state that went back under its leader, and a leader that woke in
the next run's state, each left a gap in the log that nobody could cross. Only the chosen options below were built.

## Who may begin a log

| Option | Outcome |
|---|---|
| A mark that only an explicit command makes | It is the plainest fact, but every cluster that follows the manual would stop starting. |
| Ask the other addresses in the credentials | The list may have one address, or a balancer's. |
| Each node leaves a file, and two files found the cluster | A file under the mount point outlives its machine's name, and a thousand nodes would each list a thousand. |
| All rewrite one object, and a node must see another machine's write **between two of its own** | Chosen. It is a measurement that the folder is shared now, and takes two requests a look. |

Two nodes that claim to be two machines, and share one unmounted folder, would still pass. So a node also founds nothing while a leader
keeps calling it. A run is exempt, since its job waits for most of its machines anyway.

Two flaws of the first version showed later. A tester found that the last machine of a cluster could not recover its lost state, so
`recover --force` now stands in for the second machine. And once the simulator's tests of `recover` also ran on a state, two new nodes founded a
cluster ahead of a node with a disk. They had left it the usual head start, but had shown themselves only afterwards. Now every look at an empty log does.

A leader appends before it looks. If its folder is unmounted and an older, empty one shows through, it leaves one entry there. So the same
proof is needed to go on from any entry that lacks its predecessor.

## A gap

The first plan was a new kind of alarm, and a recovery that begins a new log. But the cluster already knows what to do with records that
fail their digest. So a reader counts only the changes after a gap, and the winner of the election mends the records from a replica or
raises the usual alarm. A gap is believed only if no later snapshot explains it.

## Another run's entries

| Option | Outcome |
|---|---|
| The run's id in every path | The simplest. It would change the documented layout, which the independent checkers of a run's history read. |
| Delete a foreign entry | Two nodes may both delete it, and the later deletion can hit the true entry of that number. |
| Each entry names its run, and a foreign one keeps its number unused | Chosen. It is the same for every reader, and nothing is deleted. |

That makes a late write harmless. To keep a woken process from writing at all, it looks for its own key after a pause of a second, a failed
request or an empty listing. A look before every write would have doubled the leader's requests, just when the store is slow.
