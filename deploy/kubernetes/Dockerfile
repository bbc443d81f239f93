# From the repository's root:
#
#     make dist && docker build --file deploy/kubernetes/Dockerfile --tag YOUR_REGISTRY/rotamax dist
FROM debian:bookworm-slim
# Buckets are reached over HTTPS.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists
COPY rotamax /usr/local/bin/rotamax
USER 65534:65534
ENTRYPOINT ["rotamax"]
