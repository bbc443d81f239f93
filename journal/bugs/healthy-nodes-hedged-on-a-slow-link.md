# Healthy nodes were hedged on a slow link

**How it showed.** `a_paused_node_is_still_passed_over_on_a_slow_link` passed on its one seed, but failed on 26 of the
first 60. The answers were right, but rows were sent again to nodes that were doing well.

**Cause.** Hedges are put off while the link is seen to move slowly, and the client could not see that at two times.

- At the start, a hedge was due after 0.35 s, but no node had yet received the 16 KiB that it reports.
- At the end, the answers took over a second to arrive, and only the rows counted as movement.

**Fix.** If several nodes have begun to receive rows of over 16 KiB and none has answered, their hedges wait until 1.5 s
have passed. A node that has not begun is hedged as before, and the first answer ends the wait. And an answer that arrives
slowly now counts as movement. Giving a paused node's share to fewer nodes would not help, because a block with two copies
has only one other node.

**Tests.** The same test, now on 20 seeds, fails without either half of the fix.
`a_node_that_pauses_in_the_middle_of_a_batch_is_soon_passed_over_on_a_fast_link` checks that hedges are still quick there.

Two tests had limits that depended on which nodes happened to be asked, so those now follow from the placement.

- The limit with a paused node was the first query's time and 3 s, which was 14 s for four nodes. With the fix that held
  on seeds 0 to 83, but not on 84: the leader lists the copies in turns, so a later query can ask more nodes than the
  first. It is now the link's time for one node more than store blocks, which is 13.85 s for four. It held on 600 seeds.
- `a_slow_link_carries_an_upload_a_query_and_a_download` allowed its query 20 to 60 s, for six nodes, but only three or
  four are asked. It now allows 5 to 6 s for each.

**Cost.** If all the nodes that a batch asks fall silent just after they have begun to receive it, the hedge comes after 1.5 s.

**Found by:** a developer, whose change of timing made the tests fail.
