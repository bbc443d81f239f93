# Two billion whole listings

## The question

Smaller clusters with the same load on each machine [train `whole` in proportion](shuffle.md). They cannot show what grows with the cluster: the
number of slices that a lap passes, the connections of the shuffle, and the chance of a slow machine. Does the full job commit within five minutes on 128 machines of 8 cores? And
does it give the same bits in 1.5 times as long, if an eighth of the machines are reclaimed on the way?
