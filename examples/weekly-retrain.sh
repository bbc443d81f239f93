#!/usr/bin/env bash
# A weekly retrain that needs nobody to watch it. docs/weekly.md walks through it.
#
# `retrain` is the part to put in your scheduler. The rest makes up three weeks of listings and
# starts a cluster and a server, in the folder that you name. It needs rotamax, jq and curl.
set -euo pipefail

# retrain WEEK [LABEL_MAP]: WEEK is a bucket's address, or a folder that the nodes share. It reads the table
# WEEK/train, WEEK/test.csv and WEEK/unlabelled.csv, and writes WEEK/answers-TIME-JOB. All that it keeps between
# weeks is in the store of models $STORE, which FIRST=1 makes.
# Every step ends with `|| return`, because bash ignores `set -e` in a call such as `retrain WEEK || alert`.
retrain() {
    local week=$1 map=(${2:+--label-map "$2"}) earlier=(--earlier-label-map "$STORE" --features-from "$STORE") job report model threshold
    [[ $week == *://* ]] || week=$(realpath "$week") || return
    if [[ ${FIRST:-} ]]; then earlier=(); elif [[ ${2:-} ]]; then rotamax rename "$STORE" "$2" --week "$week" || return; fi
    report=$(rotamax submit "$week/train" --shared --name listings --wait --json "${earlier[@]}" "${map[@]}" \
        --label-column category --text-column title --category-column brand --number-column price) || return
    job=$(jq --exit-status .job <<<"$report") || return
    report=$(rotamax promote "$job" "$STORE" --test "$week/test.csv" --by brand --week "$week" --json \
        "${map[@]}" ${FIRST:+--first}) || return
    model=$(jq --exit-status --raw-output .live.folder <<<"$report") || return
    threshold=$(jq --exit-status '.live.coverage[] | select(.precision == 0.9).threshold' <<<"$report") || return
    rotamax predict "$model" "$week/unlabelled.csv" --shared --id-column sku --out "$week/answers-$(date -u +%Y%m%dT%H%M%SZ)-$job" \
        --min-probability "$threshold" --label-separator ' > '
}

make_up() { # make_up WEEK ROWS
    rotamax synth --listings --rows "$2" --classes 300 --parts 1 --out "$1"
    cut -d, -f1-4 "$1/test.csv" >"$1/unlabelled.csv"
}

mkdir "${1:?give the name of a new folder to work in}" && cd "$1"
export ROTAMAX_CLUSTER=$PWD/cluster STORE=$PWD/models
trap 'rotamax cluster down' EXIT
rotamax cluster up --nodes 3 --memory 256MiB

make_up week-1 10000
FIRST=1 retrain week-1
first=$(rotamax status listings --json | jq .fingerprint)
exec 3< <(exec rotamax serve "$STORE" --listen 127.0.0.1:0 --json)
server=$!
trap 'kill $server; rotamax cluster down' EXIT
url=$(head -n 1 <&3 | jq --raw-output .url)
await_model() { timeout 60 sh -c "until curl -fsS $url/model | grep -q $1; do sleep 0.2; done"; }

# There are more listings now, so the model is better, and the server takes it up.
make_up week-2 50000
retrain week-2
expected=$(rotamax status listings --json | jq .fingerprint)
await_model "$expected"

# This week's export lost most of its rows. The gate stops it, and week 2's model stays.
make_up week-3 50000
sed -i '10000,$d' week-3/train/*.csv
status=0
retrain week-3 || status=$?
[ "$status" = 5 ]
curl -fsS "$url/predict" -o served.json -d '{"rows": [{"title": "Bamboo Mug", "price": 12}], "min_probability": 0.5}'
jq --exit-status ".fingerprint == $expected" served.json

# Go back to week 1's model.
rotamax rollback "$STORE"
await_model "$first"
rotamax history "$STORE"
