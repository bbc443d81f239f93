# Where the time goes

## The question

`whole` took 320 s on 128 machines, and [we inferred](whole.md) that about half of that is waiting for the slowest machine. No machine's counters were kept. Is it so?
In each phase, what do the machines do until 90% of them have finished, and why are the last ones last? The tail and the exchanges grow with the number of machines, so only the full size can say.
