# Two billion whole listings

## The question

Smaller clusters with the same load on each machine [train `whole` in proportion](shuffle.md). They cannot show what grows with the cluster: the
number of slices that a lap passes, the connections of the shuffle, and the chance of a slow machine. Does the full job commit within five minutes on 128 machines of 8 cores? And
does it give the same bits in 1.5 times as long, if an eighth of the machines are reclaimed on the way?

## The model is worse than one of far fewer rows

The full-size model has a top-1 of 71.9 and a top-5 of 86.2. Four million rows of the same kind give 80.6 and 91.5. Which column causes that, and does it
show with fewer classes of the same size? A few machines can try the cases side by side.
