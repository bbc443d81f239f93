# Any holder of a certificate could kill every node with long messages

**How it showed.** Most of a message of 8 MiB on each of 64 connections aborted a node of 256 MiB, even if the user was
revoked. So did one submission with 8 million empty paths.

**Cause.** A node received and decoded a whole message before it looked at the certificate, and outside any budget. The
handshake's frame and unread replies had no bound either.

**Fix.** `Intake` reads a request's length first, and the rest only within its user's share. Decoding counts texts, and
takes a memory permit if there are many. Replies have places, which are held until they are sent. A caller who is not
admitted may send 2 KiB, and anything longer is skipped. A permit for every request was considered and dropped: a query
that holds one and waits for another can deadlock, and a busy node could not be reached.

At first, requests that another node had passed on took the same places as a node's own clients. After a change of
leader, two nodes could then wait for each other, which the simulator found. They now have places of their own.

**Test.** `a_node_takes_only_a_share_of_one_users_unfinished_messages`,
`a_list_that_is_short_on_the_wire_is_not_decoded_without_memory_for_it` and
`replies_that_one_user_does_not_read_do_not_pile_up`.

**Cost.** One user's long submissions go through a node one at a time, and their listings two at a time on a small node.
Two hostile users together can delay other users' long requests until one is revoked. Clients' connections have smaller
buffers, whose effect on speed was not measured.

**Found by:** the review of commit 6c4962e that made the list of known bugs.
