#!/bin/bash
#SBATCH --job-name=rotamax --nodes=4 --exclusive --mem=0 --no-kill --requeue
#
# Starts a cluster in a Slurm allocation, trains one model, archives it, and ends:
#
#     sbatch --nodes=50 retrain.sbatch ARCHIVE DATA [OPTIONS OF `rotamax submit`...]
#
# ARCHIVE and DATA are on a shared file system or in a bucket, and the working folder is shared too.
# The last line of the output is the model's address. The job carries on if a node is lost. If that
# node ran this script, Slurm starts the job again, and it gives the same model.
set -euo pipefail

absolute() { if [[ $1 =~ ^[[:alnum:]]+:// ]]; then echo "$1"; else realpath -m "$1"; fi; }
archive=$(absolute "${1:?give the archive}")
data=$(absolute "${2:?give the data}")
shift 2

# The job may read more than DATA: a table's log above it, the ends of links, or the labels' names, which a job file may
# give. Only this script has the cluster's keys, so the nodes may read any file, and every bucket that is named.
roots=(--data-root /)
while read -r bucket; do roots+=(--data-root "$bucket"); done < <(
    for word in "$data" "$@"; do
        echo "$word"
        if [[ ${before-} == --config || $word == --config=* ]]; then cat "${word#--config=}"; fi
        before=$word
    done | grep -Eo "(s3a?|gs|az|abfss)://[^/'\"]+" | sort -u
)

on() { srun --overlap --quiet --nodes=1 --ntasks=1 --nodelist="$1" "${@:2}"; }

# Prints those of the given hosts that can run a command, in their order.
answering() {
    local host
    for host; do if on "$host" --immediate=30 true </dev/null >&2; then echo "$host"; fi; done
}

# The first three hosts get the members of etcd, which can only be founded by all of them.
mapfile -t hosts < <(scontrol show hostnames)
while ((${#hosts[@]} >= 3)) && mapfile -t founders < <(answering "${hosts[@]::3}") && ((${#founders[@]} < 3)); do
    hosts=("${founders[@]}" "${hosts[@]:3}")
done
((${#hosts[@]} >= 3)) || { echo "it needs at least three nodes that are up" >&2; exit 2; }
declare -A address memory_mib
while read -r host at mib; do
    address[$host]=$at memory_mib[$host]=$mib
done < <(sinfo --noheader --Node --nodes "$SLURM_JOB_NODELIST" --format '%N %o %m')

# Each process has ports of its own, because several of Slurm's nodes may be on one machine.
node_at() { echo "${address[${hosts[$1]}]}:$((7470 + $1))"; }
member_at() { echo "${address[${hosts[$1]}]}:$((7440 + 10 * $1))"; }
etcd=$(member_at 0),$(member_at 1),$(member_at 2)
run=rotamax-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
keys=$PWD/$run
folder=${TMPDIR:-/tmp}/$run
common=(--credentials "$keys" --etcd "$etcd")
export ROTAMAX_CLUSTER=$keys/connection.toml

# A node that has drained exits with status 0, and is not started again.
keep_running() {
    until on "$@" || [ ! -d "$keys" ]; do sleep 5; done
}

clean_up() {
    set +e
    rm -r "$keys"
    jobs -p | xargs -r kill
    squeue --noheader --steps --jobs "$SLURM_JOB_ID" --format %i | grep '\.[0-9]' | xargs -r scancel --signal=KILL
    for host in "${hosts[@]}"; do on "$host" --immediate=10 rm -rf "$folder-$host" & done
    wait
} >/dev/null 2>&1

rotamax credentials --out "$keys" --etcd "$etcd" --nodes "$(node_at 0),$(node_at 1),$(node_at 2)" >&2
trap clean_up EXIT
for i in "${!hosts[@]}"; do
    host=${hosts[i]}
    ((i >= 3)) || keep_running "$host" rotamax etcd --dir "$folder-$host/etcd" "${common[@]}" \
        --advertise "$(member_at "$i")" --listen 0.0.0.0 &
    keep_running "$host" rotamax node --dir "$folder-$host/node" "${common[@]}" --name "$host" --host "$host" \
        --advertise "$(node_at "$i")" --listen "0.0.0.0:$((7470 + i))" \
        --memory "$((${memory_mib[$host]} * 3 / 4))MiB" "${roots[@]}" &
done >"$run.log" 2>&1

# Wait for every node, but go on without those that are not up within two minutes.
nodes_up() { rotamax cluster status --json 2>/dev/null | jq '[.nodes[]? | select(.state == "up")] | length'; }
SECONDS=0
until [ "$(nodes_up)" = ${#hosts[@]} ] || ((SECONDS > 120)); do
    # If a founder has been lost before the cluster could start, begin again without it.
    if ((SECONDS > 20)) && [[ $(nodes_up) -eq 0 && $(answering "${founders[@]}" | wc -l) -lt 3 ]]; then
        clean_up
        exec bash "$0" "$archive" "$data" "$@"
    fi
    sleep 1
done

rotamax policy --archive "$archive" >&2
rotamax submit "$data" --shared --wait --json "$@" | jq --raw-output --exit-status .archive_address
