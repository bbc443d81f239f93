# A retrain as a Kubernetes Job

## The problem

`rotamax run` needs no etcd and no list of addresses, so one Job should be enough. But a Job's defaults are made for work that is lost with its pod, and here any pod may go.

## The choices

These follow from what Kubernetes documents. Only the chosen column was run.

| Question | Chosen | Not chosen |
|---|---|---|
| When is the Job complete? | When any one pod exits with 0, since none does before the model is written | When all have. A pod that never gets a spot machine would keep the Job open |
| How many failures may it have? | Two for each index. Evictions and SIGTERM do not count, and bad input ends it at once | One limit for the Job. Its delay before a new pod doubles with every lost pod |
| How is a hung pod found? | `--health`, a port of its own without TLS | `--web`, which needs a certificate that a kubelet lacks. A TCP probe, which a stopped process passes |
| What does `/health` mean? | The event loop runs | The node hears a leader. Every pod would then be killed whenever the bucket is away |
| What is a machine? | The pod's `spec.nodeName` | The pod. Both copies of a block could then be on one machine |

The health port closes its oldest connection when it has 16. With a plain limit, silent connections could have failed the probes and had the pod killed.

## What was run

`make test-kubernetes` starts Kubernetes 1.34 and MinIO in a network with no way out, and runs the manifest on six pods: calm, with the leader killed and another pod
deleted, with all deleted, with five stopped, and with a wrong column. Each model must have the fingerprint of `train`.

It has one machine, so it makes each pod its own host, and no pod has a zone. It has no Docker, so it packs the program, its libraries and the certificates
itself. **The Dockerfile, the spread over machines, zones and evictions have not been run.**
