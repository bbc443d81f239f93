# Fifty gigabytes of weights on small nodes

## The question

Does a model of 50 GB train, answer and score on nodes of 4 GiB, and how busy are the links? One machine lacks the disk for its copies.
