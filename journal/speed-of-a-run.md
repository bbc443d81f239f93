# The speed of a run

## The question

Where does the time go when the brief's job runs by `run` on 256 cores, from a bucket and back, and what can that store deliver and take?
One machine cannot say, because its links and its store cost nothing.
